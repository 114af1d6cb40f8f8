# S31. A damaged store discards the only log with a land, beside a peer with an old disk

**Found by** an independent tester of the stores (a model).

**How it showed.** Two stores committed a land and crashed. One returned with an old disk, and the other with a damaged database. The latter moved
its intact log to `damaged/`. Main went back, and the sequence was used again.

**Cause.** `DiscardRule` counted every peer with `has_complete_state`. An old disk has that too; only the recovery gate shows that it is current.

**Fix.** A store with an intact log counts only ready peers, and is a witness until then. A log that cannot start for a reason other than damage
counts as intact. A store with a damaged log keeps the earlier rule: it has nothing to pass on, and the peers' gates await it.

A tester of this fix (a model) got the same loss with the damage in `incarnations` or in the snapshot's manifest, which counted as a damaged log. A witness
now resets such small files, which the gate treats as an old disk. A manifest cannot be reset, so that store waits while no peer has its last entry.
A damaged `identity` lost the land too, since it has the log's salt. It is now restored from a new file, `identity-copy`.
`WitnessTest.logBesideADamagedFileRunsOrIsKnownToBeAhead` covers these cases.

**Cost.** If every store restarts, and one has both a damaged manifest and an uncommitted entry that no other has, main waits for an operator. After a restart of every store, a damaged one starts its download only once the others are ready.

**Test.** `NodeLifecycleTest.damagedStorePassesItsLogOnToPeerWithAnOldDisk` and `DiscardRuleTest.intactLogCountsOnlyPeersThatHavePassedTheirGates`.
