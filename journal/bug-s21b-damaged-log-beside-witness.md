# S21b. A store with a damaged log blocks a witness

**Found by** an independent tester of the fixes (a model).

**How it showed.** With a damaged database on one store and a damaged log on another, main stayed down although the third was intact.

**Cause.** The store with the damaged log counted the witness only beside a leader, and the recovery gates awaited that store before any
election.

**Fix.** A store that cannot be a witness counts witnesses without a leader, and starts empty. Only a complete log runs as a witness.
Responding to probes as an empty store was rejected: beside two empty peers it would start an empty cluster.

**Cost.** None.

**Test.** `DiscardRuleTest.storeWithoutALogCountsWitnessesBesideADatabase`.
