# M5. The `merged` blob of a rename on both sides lacks the other side's edit

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A client that kept `merged` at its own path lost main's edit.

**Cause:** A `rename_rename` stored each side's value without merging them.

**Fix:** `FilePlanner` merges the content at both paths. Content that cannot merge by lines keeps each side's version at its own
path. A resolution at the draft's path records main's path as its source.

**Cost:** Two merges of the text.

**Tests:** `StackResolutionTest.renameOnBothSidesMergesTheContentAtBothPaths`.
