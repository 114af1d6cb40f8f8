# M10. Unrelated files of one name redirect a detected rename

**Found by:** An independent tester of merges and history (a model).

**Symptom:** With 40 other `BUILD` files deleted and added, an edit went to a less similar file in a directory of the same name.

**Cause:** The detector split a large group by directory name, and took the best pair of a part for the best of all.

**Fix:** A large group of one name is compared whole, and a pair counts if it is the only best one of both files, which takes
linear memory. `EqualFileMatcher` ranks a large group of identical files exactly, by hashing the ends of their paths. Imports keep
the split: there it only selects a source for blame, and another choice would change the imported changesets.

**Rejected:** Keeping every candidate of a large group exhausts the budget at about 450 similar files.

**Cost:** The comparison of one frequent name is quadratic. Past 8 million pairs, or about 2,800 moved and edited files of one
name, a workspace records no renames for them.

**Tests:** `FileIdentityTest.unrelatedFilesOfOneNameDoNotRedirectARename`.
