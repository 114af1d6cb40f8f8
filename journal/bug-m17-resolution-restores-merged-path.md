# M17. A resolution for a file that merged restores its old path

**Found by:** An independent tester of the clients (a model).

**Symptom:** An entry for the old path of a file that main had moved was accepted, and the result had the file twice.

**Cause:** Any path that the result lacked counted as new.

**Fix:** `Resolutions` rejects an entry without a conflict if the stack's base, its top draft or `onto` has a file there. It
permits a former path of a conflicting file, and an entry whose `copy_from` is a conflicting file.

**Rejected:** Checking only the merge's own paths still restores a file that main deleted and the draft never touched.

**Cost:** Three walks for entries that add files.

**Tests:** `StackResolutionTest.resolutionCannotRestoreAFileThatMerged` and `renameOnBothSidesCanKeepTheOriginalPath`.
