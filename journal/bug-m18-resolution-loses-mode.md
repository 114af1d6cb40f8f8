# M18. A resolution loses the mode of its `copy_from`

**Found by:** An independent tester of merges and history (a model).

**Symptom:** An executable file that was resolved under a new name became a plain file.

**Cause:** The source was looked up only in main's tree, and an absent one gave the default mode.

**Fix:** The source comes from the merge first. The rebased draft records the path that this file has in its parent. A `copy_from`
that names no file is a 400.

**Rejected:** A 400 for a conflicting source would reject a workspace in which the user moved the conflicting file.

**Cost:** None.

**Tests:** `StackResolutionTest.resolutionTakesTheModeAndHistoryOfItsCopySource`.
