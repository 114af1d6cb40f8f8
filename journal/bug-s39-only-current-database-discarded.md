# S39. A store discards the only current database

**Found by** an independent tester of the fixes (a model).

**How it showed.** A store with a damaged log moved its intact database aside, beside a lagging store and a witness that could not repair its snapshot. Main stayed down. An unreleased
fix of O21 extended that to a store with damaged markers.

**Cause.** The rule counted any peer with a complete state as a database, however far behind.

**Fix.** If only witnesses have the database's last entry, a store moves only its damaged log aside. One with damaged markers waits, and its log names the file to copy.

**Cost.** That wait needs an operator, even if the witness could have sent its snapshot.

**Test.** `DiscardRuleTest.laggingPeerAndWitnessDoNotReplaceACurrentDatabase` covers the rule. `NodeLifecycleTest.storeWithADamagedLogKeepsTheOnlyCurrentDatabase`
runs the case of the log on real processes, and fails without the fix. The case of the markers was checked only with the tester's script.
