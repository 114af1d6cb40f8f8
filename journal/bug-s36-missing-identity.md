# S36. A store without its `identity` file discards the only log with a land

**Found by** an independent tester of the stores (a model).

**How it showed.** As S31, but the file was missing instead of damaged. Beside a peer with an old disk, main went back and a sequence was used again.

**Cause.** A directory without `identity` counted as empty, so the store never restored the file from its copy, and never compared its log with its peers'.

**Fix.** After any damage, a store first repairs the log's small files, before it judges the log.

**Cost.** A damaged store reads its log once more.

**Test.** `NodeLifecycleTest.damagedStorePassesItsLogOnToPeerWithAnOldDisk`, with `raft/identity`.
