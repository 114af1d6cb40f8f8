# C10. In an outage, a cached blob above 1 MiB cannot be read by its id

**Found by.** An independent tester of the caches (a model).

**How it showed.** `GET /v1/blobs/ID` got a 503 although every chunk was cached.

**Cause.** No object has a large blob's id, so the cache asked the upstream for its manifest.

**Fix.** `ObjectCache` records each manifest under its blob's id, in memory and on disk, and checks the manifest when it uses the record. The key has 32 bytes, so an earlier release ignores it.

**Cost.** One small disk record for each manifest.

**Test.** `OutageTest.largeBlobIsFoundByItsIdAfterRestart`.
