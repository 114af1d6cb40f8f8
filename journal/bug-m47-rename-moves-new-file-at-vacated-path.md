# M47. A rename moves the new file at the old path of a file that main renamed and deleted

**Found by:** An independent tester of merges (a model), with a fuzzer of amendments. Release 0.5.0 has it too.

**Symptom:** Main renamed `b` to `c`, and added an unrelated `b`. The resolution of an amendment's `add_add` conflict kept that `b`, and replaced `c`. The rebase of an upper
draft that renames `b` then moved main's file without a conflict. A plain deletion of `c` does the same, with no amendment.

**Cause:** `RenameTrace` returned no path for a file whose recorded renames end in a deletion. `RenameFinder` then took the file at the old path for it.

**Fix:** If the old path of such a file holds one that the detector does not pair with it, its location is unknown, as in M44. Unless the detector finds it elsewhere, its
rename or deletion is a `rename_delete` conflict, and its edit an `add_add` conflict. A similar file at the old path still counts as a move back without a record.

**Cost:** Two reads of trees and one comparison for a touched file that main renamed and then removed.

**Disproved:** If main deletes a file that it never renamed, and later adds another at its path, a draft's rename also moves the new one. That is the second rule of
[a file's identity](../docs/history.md#renames), also if the new file was first added elsewhere. `git rebase` moves it too.

**Tests:** `FileIdentityTest.renameOfARenamedAndRemovedFileDoesNotMoveTheNewOneAtItsOldPath` and `editFollowsAnUnrecordedMoveBackToTheOldPath`.
