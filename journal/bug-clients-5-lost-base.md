# clients-5, clients-8. After a restore, `update --merge` keeps only a part of a lost change

**Found by.** An independent tester of the clients (a model).

**How it showed.** `land --resolved` exited 0 without a forced file that `.gitignore` matches. The rename and the deletion of the workspace's own lost draft were undone silently, while the edit that needed them landed.

**Cause.** The kept files were not marked, so the ignore rules hid them. And a path counted as replaceable if the server had its content anywhere, or if only the target had it.

**Fix.** Kept files that the target lacks are marked as conflicts. The workspace records the paths and the changeset of its last drafts or land in `.piton/own-change`. If the server lacks that changeset, an update keeps each of those paths that differs.

The first version dropped the record at the next update. An independent tester of the fix (a model) showed that a restore can lose the land after that too, and that a revert had no record (ffiles-3).

**Rejected.** Keeping every differing path if the base was a draft: those include main's later changes, which `land --resolved` would then revert.

**Cost.** One more small file is written with each commit or land. A draft of 0.7.0 has no such record. **Open:** the renames and deletions of any other lost change are still undone, also those of the workspace's earlier lands, and of its draft after a `checkout`.
The complete fix is to merge from the last changeset that the restore kept, which the server does not tell clients yet.

**Test.** `UpdateTest.updateFromALostBaseKeepsTheWholeChangeOfTheWorkspace`.
