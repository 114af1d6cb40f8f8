# S28. `store add` pauses lands

**Found by** an independent tester of the server (a model).

**How it showed.** When one store grew to two over a slow link, lands failed until the new store had 40 MiB of uploads.

**Cause.** A store became a voter within 64 entries of the leader, whatever their size.

**Fix.** `CatchUpMargin` covers only the newest entries that fit in 2 MiB, and at least one. The longer catch-up then failed once
under load: SOFAJRaft ends it after one late heartbeat, and it was repeated for only 10 s. It is now repeated while the new store's log grows.

**Cost.** Under continuous large uploads, an addition ends later.

**Test.** `CatchUpMarginTest`.
