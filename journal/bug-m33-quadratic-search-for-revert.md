# M33. The search for a revert is quadratic in the history of a file

**Found by:** An independent tester of the fixes for merges (a model).

**Symptom:** With 1,000 and 2,000 later lands of a landed lower draft's file, the upper draft's rebase took 10 s and 21 s. The fix
for M13 caused this.

**Cause:** Each position got a whole merge, with its own trace of the history.

**Fix:** `LandedDrafts.findCandidate` merges only the versions of one file, read in batches. A whole merge runs only where that
file has no effect, or was moved or deleted.

**Rejected:** A limit on the search would bring M13 back.

**Cost:** None.

**Tests:** `LandedDraftsTest.searchesTheHistoryOfABusyFileInBatches`.
