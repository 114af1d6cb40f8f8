# O23. A damaged `history` file blocks a cache for good

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One bit of a host's `history` file flipped. The host then returned 503 for main, also after restarts, while `/healthz` gave 200.

**Cause.** The file had no checksum, so the cache pinned an id that no store has.

**Fix.** `RecordFile` adds a checksum, and a damaged record counts as absent: the cache takes the id of its upstream. The files `clock` and `revoked-keys` use it too.
A record of 0.4.0 is rewritten at the first start.

**Cost.** Release 0.4.0 treats the new record as absent. Damage from before the upgrade is not detected.

**Test.** `CacheHistoryTest` flips every bit of the file, and fails if the checksum is not compared.
