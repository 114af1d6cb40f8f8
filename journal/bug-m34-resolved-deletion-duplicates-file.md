# M34. A resolved deletion duplicates a file in a lower draft

**Found by:** An independent tester of the fixes for merges (a model).

**Symptom:** Three drafts deleted `api`, added an unrelated `api` and renamed it, while main renamed the old one. The lowest
rebased draft added a copy of the old file. The fix for M4 caused this.

**Cause:** Any addition at a deleted file's path counted as restoring that file.

**Fix:** If main has moved the file, only its value in the base restores it.

**Cost:** None.

**Tests:** `StackResolutionTest.newFileAtTheOldPathOfAMovedFileIsAnotherFile`.
