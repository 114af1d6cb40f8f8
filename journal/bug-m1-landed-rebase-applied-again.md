# M1. A rebase applies a change again that landed as its rebase

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A queue rebased and landed the lower draft of a stack, and main restored one of its lines. The rebase of the upper
draft applied the lower one again, which undid that edit.

**Cause:** `LandedDrafts` compared draft ids, which a rebase changes, and assumed that the landed drafts form a prefix of the
stack.

**Fix:** `Counterparts` reads each draft's change from the draft index, and takes that change's latest land after the stack's base
and within `onto`, or its draft in the `onto` stack. `Ancestry` numbers changesets and drafts alike, so both cases take one code
path. The test for a revert uses the landed changeset's change, since the rebase may have moved or resolved files.

**Rejected:** Comparing the landed draft's change id with the draft's id needs no read, but misses a lower draft that is itself a
rebase.

**Cost:** Every rebase reads the draft index once, and fails if it cannot.

**Tests:** `LandedDraftsTest.dropsAChangeThatLandedAsItsRebase` and `dropsAChangeWhoseRebaseIsInTheOntoStack`.
