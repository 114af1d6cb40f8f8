# M14. Two kinds of directory rename give no conflict

**Found by:** An independent tester of merges and history (a model).

**Symptom:** An added file stayed behind in a moved directory that had only subdirectories, or whose first 32 files were empty.

**Cause:** Only the direct parents of renamed files counted as moved, and 32 files stood for a directory.

**Fix:** `DirectoryRenames` takes the highest directory that a side removed, and locates all of its files. A file whose location
is unknown counts as moved, and so do more than 100,000 files.

**Cost:** An addition to a removed directory lists and traces that directory.

**Tests:** `FileIdentityTest.moveOfADirectoryWithOnlySubdirectoriesConflicts` and `moveOfADirectoryWithoutItsFirstFilesConflicts`,
each with and without records.
