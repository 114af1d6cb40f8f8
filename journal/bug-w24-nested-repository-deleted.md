# W24. `--clean --keep-ignored` deletes a nested repository

**Found by** an independent tester of the clients (a model).

**Symptom.** An untracked Git repository was removed with its commits, although the manual equates the command with `git clean -fd`.

**Cause.** `UntrackedFiles` kept only what the rules ignored.

**Fix.** With `--keep-ignored` it also keeps repository metadata, and every untracked directory that holds some. `--clean` alone still
yields exactly the changeset.

**Cost.** None.

**Test.** `ChangedIgnoreRulesTest.checkoutThatKeepsIgnoredFilesKeepsNestedRepositories`.
