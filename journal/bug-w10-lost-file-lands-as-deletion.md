# W10. After a power failure, a land deletes another author's file

**Found by** an independent tester of the known issues of the clients (a model).

**Symptom.** An update's new directory entry was lost, `status` showed a plain deletion, and it landed.

**Cause.** The check after a reboot marked only modified files. Nothing synced the rename of a merged file, the only copy of a local edit,
either.

**Fix.** Deletions and additions are marked too ([W9](bug-w9-truncated-files-land.md)). The intent lists the merged files, and their
directories are synced before it ends, also in recovery.

**Cost.** One sync for each directory above a merged file, and an optional file in the intent.

**Test.** `UnresolvedMarksTest.everyChangeThatPredatesARebootNeedsReview` and `directoryOfAMergedFileIsSyncedBeforeTheIntentEnds`.
