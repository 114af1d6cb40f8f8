# D23. `land` with a misspelled path lands the draft without the edit

**Found by** an independent tester of the clients (a model).

**Symptom.** With the draft's message, the command exited 0.

**Cause.** It was taken for a rerun before its paths were checked.

**Fix.** Each path must be on disk, or have been deleted by the stack.

**Cost.** None.

**Test.** `UnresolvedMarksTest.resolvedLandOfTheConflictingPathsLandsTheDraft`.
