# M37. A rebase onto an unlanded draft with the same edit closes its source

**Found by:** An independent tester of the fixes for merges (a model), as a lead.

**Symptom:** The rebase was a 400, and superseded its source. If the other draft was then abandoned, no open draft had the edit, which its
author had never withdrawn.

**Cause:** The fix of D19 closed every draft that became empty, wherever its edit was.

**Fix:** A rebase without resolutions that leaves no draft on a draft `onto` publishes nothing.

**Rejected:** Keeping a dropped draft open while others of its stack remain. A remaining draft may undo its edit, which a queue would then land again.

**Cost:** None.

**Tests:** `StackResolutionTest.emptyRebaseOntoADraftClosesItsSourceOnlyAfterAResolution`.
