# W31. `land --resolved PATH` exits 1 after it finishes a rebase

**Found by** an independent tester of the clients (a model).

**Symptom.** It reported no changes to land.

**Cause.** The rebase had taken the selected changes into the draft.

**Fix.** With `--resolved`, a selection without changes lands the drafts.

**Cost.** None.

**Test.** `UnresolvedMarksTest.resolvedLandOfTheConflictingPathsLandsTheDraft`.
