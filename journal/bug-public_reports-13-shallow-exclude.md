# public_reports-13. `--shallow-exclude` refuses an annotated tag

**Found by.** An independent tester who worked from public reports of similar systems (a model).

**How it showed.** A clone failed with "is not a ref on main", also for a release branch with a land.

**Cause.** The remote looked up the tag's object instead of its commit, and accepted only commits of main.

**Fix.** It uses the tag's commit. In a fetch of main, a ref off main excludes the history through its fork.

**Cost.** None.

**Test.** `ImportedHistoryTest`.
