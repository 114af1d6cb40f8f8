# M31. An edit follows a rename that was reverted

**Found by:** An independent tester of the fixes for merges (a model).

**Symptom:** Main edited `prod.conf`, renamed `staging.conf` over it, and reverted the rename. An older edit of `staging.conf`
landed in `prod.conf`. The fix for M6 caused this.

**Cause:** The revert writes `prod.conf` without a `copy_from`, so the move back looked like a copy.

**Fix:** A revert copies only what it renames, so each path that it writes counts as vacated, in both directions of a trace. For a
revert by hand, the trace remembers the value that a rename replaced, and leaves that path when the value returns.

**Rejected:** Counting every overwritten source as vacated would send edits to the backup copy of a file.

**Cost:** A walk of the parent for each traced rename.

**Tests:** `FileIdentityTest.editFollowsAFileBackFromThePathThatItReplaced`.
