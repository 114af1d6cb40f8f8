# M11. Past a budget, recorded renames are ignored and deletions vanish

**Found by:** Independent testers of merges and of the clients (models).

**Symptom:** Of 1,500 deleted files that main had moved, the 409 named 1,024. After a move of 51,000 files, a deletion vanished
with a 200.

**Cause:** The trace spent one query for each file, a file list was cut at 100,000 entries, and an exhausted budget looked like a
deletion.

**Fix:** `RenameTrace` reads the history once for all files, and each file list to its end, a page at a time. It has no budget
besides the request's deadline. Detection reports the files that it could not decide, and a deletion of one is a `rename_delete`
at its old path.

**Rejected:** Higher limits only move the failure.

**Cost:** If main changed more than 100,000 files, a file that both sides deleted is a conflict.

**Tests:** `FileIdentityTest.reportsEveryRecordedRenameOfALargeDeletion` and `changesPastTheBudgetHideNoConflict`.
