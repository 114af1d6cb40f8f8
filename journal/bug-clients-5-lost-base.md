# clients-5, clients-8. After a restore, `update --merge` keeps only a part of a lost change

**Found by.** An independent tester of the clients (a model).

**How it showed.** `land --resolved` exited 0 without a forced file that `.gitignore` matches. The rename and the deletion of the workspace's own lost draft were undone silently, while the edit that needed them landed.

**Cause.** The kept files were not marked, so the ignore rules hid them. And a path counted as replaceable if the server had its content anywhere, or if only the target had it.

**Fix.** Kept files that the target lacks are marked as conflicts. The workspace records the paths of its own drafts and last land in `.piton/committed`, until it moves on from them, and an update from a lost base keeps each of those that differs.

**Rejected.** Keeping every differing path if the base was a draft: those include main's later changes, which `land --resolved` would then revert.

**Cost.** One more small file is written with each commit or land. A draft of 0.7.0 has no such record. The renames and deletions of another workspace's lost change are still undone, as the restore undid them.

**Test.** `UpdateTest.updateFromALostBaseKeepsTheWholeChangeOfTheWorkspace`.
