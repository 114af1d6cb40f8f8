# W25. Moving an unresolved file that main deleted clears its mark

**Found by** an independent tester of the clients (a model).

**Symptom.** After `update --merge` and a rename of the directory, the file that main had deleted landed again without `--resolved`.

**Cause.** The base lacks the file, so no deletion links the new path to the marked one.

**Fix.** When such a file is missing, the next scan marks every new file that is not the rename of another, once. Later, only new files of
its name take the mark. Recording the content instead was rejected, since resolving a conflict edits the file.

**Cost.** Deleting the conflicting file makes unrelated new files need `--resolved`, which the documented procedure passes anyway.

**Test.** `UnresolvedMarksTest.markFollowsAFileThatMainDeleted`.
