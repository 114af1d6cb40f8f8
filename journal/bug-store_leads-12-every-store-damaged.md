# store_leads-12, R3, R43, R5. Damage on every store stops main, although each object has a copy

**Found by** an independent tester of the stores (a model). R3, R43 and R5 were in the journal.

**How it showed.** One bit flipped in a different old blob on each of three stores. After three reads, every store was a witness and waited for the others (store_leads-12, R3). A witness could not repair an evicted range (R43).

**Cause.** A witness repaired its snapshot only when an intact store asked for it, and never read the bucket.

**Fix.** If no peer has a database and the witnesses are a majority, a witness repairs its snapshot after 8 s, moves its database to `damaged/`, and starts again from the snapshot and its log. The others follow 8 s apart, in the order of their names, unless it leads by then.
The repair first takes damaged packs and indexes from the bucket, which has every file of an evicted range. A running store's scrub does the same, and then discards nothing.

**Not fixed.** R5: tables that are damaged in the same keys on every store that has them. The argument in `bug-s34` stands: nothing can prove a union of the readable records complete.
Without a copy in the bucket, a repair still stores the whole range loose (the second half of R43).

**Rejected.** Repairing a pack in the running store, by sealing its range again with objects from the peers. It would avoid the outage, but covers neither tables nor blob files, which the witness's repair does.

**Cost.** Main is down for 8 s and one repair, which reads the whole snapshot. No format changes.

**Test.** `DamagedPacksTest`, and `NodeLifecycleTest.clusterWhoseStoresAreAllDamagedRebuildsADatabaseFromItsLog`.
