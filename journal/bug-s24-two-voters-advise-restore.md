# S24. One damaged voter of two advises a restore

**Found by** an independent tester of the server (a model).

**How it showed.** The store exited and advised restoring a backup, although the other store had every committed entry.

**Cause.** A discard required a majority among the other stores.

**Fix.** It requires peers that intersect every quorum: half of the voters, rounded up.

**Cost.** None.

**Test.** `DiscardRuleTest.needsOnePeerOfTwoVoters`.
