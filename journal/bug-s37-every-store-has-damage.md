# S37. Main stays down if every store has some damage

**Found by** an independent tester of the stores (a model).

**How it showed.** One flipped bit in each store's `term` stopped main for good. So did a damaged log or `identity` beside the only intact database. An only store exited beside
an intact `identity-copy`.

**Cause.** A damaged store repaired its small files and became a witness only while some peer had an API listener. It never used its database again, whatever was damaged.

**Fix.** A store whose start fails repairs those files and starts once more. A witness needs no listener of a peer. If no peer has a complete state, a store with a damaged log and a
readable database moves only its Raft directory aside, and keeps its snapshot. It does so once half of the voters are witnesses, and one has every entry that
the database has applied. The gate treats it as an empty disk.

**Cost.** A start on a damaged database is tried twice. A log that was moved aside alone cannot be compared with the peers, so it stays until an operator deletes it.

**Test.** `NodeLifecycleTest.mainResumesIfEveryStoreHasDamage`.
