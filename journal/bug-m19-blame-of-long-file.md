# M19. Blame gives 39,700 lines to a changeset that moved 600

**Found by:** An independent tester of merges and history (a model).

**Symptom:** Two blocks of 300 lines moved in a file of 40,000. Git blames 600 lines on that changeset.

**Cause:** `MyersSearch` stopped at distance 256 for every file, and sooner for large ones. Git's limit grows with the square root
of the line count.

**Fix:** It has Git's three rules: that limit, a split at a run of 20 equal lines past distance 256, and an exact search of a part
that a search has crossed. The budget is charged for lines that were really compared, so only an expensive diff falls back to the
lower limit. Blame records have version 2. Every release derives a record of another version again.

**Rejected:** The higher limit alone passes the reported case, but the diagnosis found that 9 of 30 files then still differ from
Git.

**Cost:** The first blame or land of each file after the upgrade derives its history again. The worst case of a diff does up to
twice the work.

**Tests:** `PatchWriterTest.diffOfLongFilesWithMovedBlocksChangesTheLinesThatGitChanges`, on 12 files of 5,000 to 280,000 lines.
