# D40. A commit before the workspace could move skips `--require-unchanged`

**Found by** an independent tester of drafts (a model).

**How it showed.** Main had changed a required path, the workspace still had its old content, and the draft landed.

**Cause.** The draft's base was the landed changeset, so the guard did not cover the changesets between the workspace's base and the land.

**Fix.** The commit reads the history of each required path in that range, and exits 3 if there is any. The workspace's own land does not count.

**Cost.** One read for each required path of such a commit.

**Test.** `UnmovedLandTest.guardFailsOnlyIfAnotherChangesetTouchedItsPath`.
