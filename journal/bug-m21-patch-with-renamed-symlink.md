# M21. `git apply` rejects a patch with a renamed symlink

**Found by:** An independent tester of the clients (a model).

**Symptom:** A patch with `renames=true` renamed a symlink and added a file below its old path.

**Cause:** `git apply` accepts such a path only if the patch deletes the symlink.

**Fix:** `DiffRenames` leaves that pair a deletion and an addition. Merges still follow the rename.

**Cost:** None.

**Tests:** `PatchWriterTest.gitAppliesARenamedSymlinkThatADirectoryReplaces`.
