# W9. After a power failure, truncated files land empty

**Found by** an independent tester of workspaces (a model).

**Symptom.** After a reused checkout and a simulated power failure, a land of one new file emptied others on main.

**Cause.** Only a file whose change time preceded the state's was marked, but removing a hard link moves that time.

**Fix.** Every local change that the first scan of a new boot finds is `unresolved`. No timestamp shows that data reached the disk, so
comparing the modification time was rejected: it would land a user's own truncated edit.

**Cost.** Edits that predate the first command after a reboot need `--resolved` once.

**Test.** `UnresolvedMarksTest.everyChangeThatPredatesARebootNeedsReview`.
