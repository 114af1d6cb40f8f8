# W34. Undoing a conflicting rename overwrites main's edit

**Found by** an independent tester of the clients (a model).

**Symptom.** `update --merge` marked only the new path. After `mv b a`, a plain land succeeded.

**Cause.** The file became a modification of a path without a mark.

**Fix.** The update also marks the file's path in the new base.

**Cost.** `status` lists both paths.

**Test.** `UnresolvedMarksTest.conflictOfALocalRenameStaysWhenTheFileMovesBack`.
