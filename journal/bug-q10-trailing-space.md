# Q10. `git apply` rejects a patch below a directory whose name ends with a space

**Found by.** An independent tester of leads on nodes (a model).

**How it showed.** Git 2.39 rejected the patch of an empty file there.

**Cause.** Git splits the unquoted names of the header at that space.

**Fix.** Such names are quoted.

**Cost.** None.

**Test.** `PatchWriterTest.quotesDirectoryThatEndsWithSpace`.
