# S21. Two damaged stores of three wait for each other without end

**Found by** a review of the project's own records (a model).

**How it showed.** With one flipped bit on each of two stores, main stayed down although every log and the third store were intact.

**Cause.** A waiting store closed its Raft listener, so the intact store had no quorum, and neither damaged store had a majority to replace
it.

**Fix.** A waiting store with an intact log runs it as a `Witness`, without a state machine. It votes and stores entries. If its log is the
most recent, it is elected, replicates, and hands over. Beside a working leader, witnesses count as holders of the log, and are replaced in
the order of their names.

Discarding sooner would lose entries that the intact store lacks. Replacing only the database would keep a local snapshot that links the
damaged file.

**Cost.** A witness saves no snapshot, so its log grows while it waits. If every database is damaged, a restore is still needed.

**Test.** `NodeLifecycleTest.damagedMajorityRecoversFromIntactStoreWhoseLogIsBehind` and `DiscardRuleTest`.
