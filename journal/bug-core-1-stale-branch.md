# core-1. A cache serves a release branch without an acknowledged land

**Found by.** An independent tester of the core (a model).

**How it showed.** With no fault, reads of `branch:NAME` through a cache were 1 to 3 lands behind. The branch was absent from 13 of 71,690 lists of changed refs on the leader.

**Cause.** The database uses `unordered_write`, so a reader can see the first records of a write without the rest. `RefTable.setRef` deleted the record of the old version before it added the new one, and a cache took the empty list for proof that it was current.

**Fix.** The deletion follows the addition. The new version sorts later, so a scan that sees the deletion also reaches it. The stored state is the same.

The tester found the same mistake by reading `ReferenceIndex`, with no reproduction. It wrote the key of a branch's last changeset before those of its ancestors, so the collector could pass them, and later
delete their blobs. That key is now written last, and the collector waits for it.

**Cost.** None.

**Test.** `RefTableTest.branchIsListedAsChangedWhileItMoves`, which depends on a race to fail, and `ReferenceIndexTest`.
