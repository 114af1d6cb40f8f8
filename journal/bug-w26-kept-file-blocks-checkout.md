# W26. A kept ignored file that main begins to track blocks later checkouts

**Found by** an independent tester of the clients (a model).

**Symptom.** The file went to `.piton/saved` as a concurrent write, and the next checkout without `--clean` exited 1.

**Cause.** A file was kept although an incoming one needed its path.

**Fix.** An ignored file at, above or below an incoming one is untracked data: `--clean` removes it, as `git reset --hard` does, and
otherwise the checkout fails before it changes anything.

**Cost.** None.

**Test.** `ChangedIgnoreRulesTest.ignoredFileGivesWayToATrackedOneOnlyWhenClean`.
