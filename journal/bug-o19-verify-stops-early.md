# O19. `verify` stops at the first store that does not respond

**Found by** an independent tester of the operator's tools (a model), as a lead from reading.

**How it showed.** With `store-0` down, `piton verify --json` checked no store and printed nothing. A failure at a later store also hid the damage of an earlier one from the exit code.

**Cause.** The error ended the loop over the voters.

**Fix.** It continues, and lists those stores in `unverified_stores`. It exits 1 for damage, and otherwise 4. An error that is not transient still ends it at once.

**Cost.** None.

**Test.** `StoppedNodeTest.verifyContinuesAfterAStoreThatIsDown`.

A later lead, that `verify` exits 4 if a store cannot open its checkpoint, did not hold. A truncated table and a damaged manifest give exit code 1. A store that has lost
either file stops, and exit code 4 then reports that it did not respond.
