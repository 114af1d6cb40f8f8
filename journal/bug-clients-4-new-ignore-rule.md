# clients-4. A new ignore rule silently drops an added file

**Found by.** An independent tester of the clients (a model).

**How it showed.** After `piton add app/cities.csv`, main ignored `*.csv`. `update` and `land` exited 0 without the file, and nothing named it.

**Cause.** `add` without `--force` recorded nothing, and a change of the rules marked only the files that it exposed.

**Fix.** `add` records the new files. A change of the rules by a new base keeps those as changes, as Git keeps a staged file. It names every other new file that becomes ignored.

**Rejected.** Keeping every new file would land a `.env` that main has just begun to ignore. Forcing at `add` would stop the user's own later rule from applying.

**Cost.** `add` scans its paths. An update that changes the rules scans once more if there are new files; not measured.

**Test.** `ChangedIgnoreRulesTest.newRuleKeepsAnAddedFileAndNamesAnyOther`.
