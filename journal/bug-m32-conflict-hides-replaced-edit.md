# M32. A conflict hides main's edit of a file that the draft replaces

**Found by:** An independent tester of the fixes for merges (a model).

**Symptom:** A draft renamed `next` over `api`, which main had edited. No blob of the 409 had that edit. The fix for M6 caused
this.

**Cause:** The path took the reason of the deleted file's conflict, but the blobs of the renamed file.

**Fix:** `FilePlanner` keeps a file whose deletion conflicts at its path, so the rename onto it is an `add_add` with both texts.

**Failed attempt:** The first fix covered only a file that the draft deletes. The same tester then hid an edit with a swap, in which a
blocked rename becomes the deletion. `StackRebasePropertyTest` now requires each edit of main in the result or in a conflict.

**Cost:** None.

**Tests:** `FileIdentityTest.conflictShowsTheEditOfAFileThatTheDraftReplaces`.
