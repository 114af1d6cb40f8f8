# clients-4, flate-1. A new ignore rule silently drops an added file

**Found by.** An independent tester of the clients (a model).

**How it showed.** After `piton add app/cities.csv`, main ignored `*.csv`. `update` and `land` exited 0 without the file, and nothing named it.

**Cause.** `add` without `--force` recorded nothing, and a change of the rules marked only the files that it exposed.

**Fix.** `add` records the new files. Those that a new base ignores are forced after the move, as Git keeps a staged file. A kill between the two loses that mark, which is still open (flate-5). It names every other new file that becomes ignored.

**Rejected.** Keeping every new file would land a `.env` that main has just begun to ignore. Forcing at `add` would stop the user's own later rule from applying. The first fix forced every added file before any change of the rules, which had that effect too, as an independent tester of the fix (a model) found (flate-1).

**Cost.** `add` scans its paths. An update that changes the rules scans once more if there are new files; not measured.

**Test.** `ChangedIgnoreRulesTest.newRuleKeepsAnAddedFileAndNamesAnyOther`.
