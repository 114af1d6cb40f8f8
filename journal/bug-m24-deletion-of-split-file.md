# M24. A rebase drops the deletion of a file that main split

**Found by:** An independent tester who followed the leads of a diagnosis (a model).

**Symptom:** Main replaced `a` by two copies. The rebase of a draft that deletes `a` was a 200 that kept both.

**Cause:** A tie between targets looked like a deletion, so both sides seemed to delete the file.

**Fix:** Several recorded targets, or a tie of the detector, make the location unknown. A deletion is then a `rename_delete` at
the old path.

**Cost:** Resolving that conflict keeps the copies; a further draft deletes them.

**Tests:** `FileIdentityTest.deletionOfASplitFileConflicts`.
