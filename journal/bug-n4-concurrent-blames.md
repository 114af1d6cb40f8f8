# N4. Concurrent blames end a store

**Found by.** An independent tester of the limits (a model).

**How it showed.** 16 blames of a file with 11 million ranges ended a store of 1 GiB.

**Cause.** A stored record was decoded into doubling arrays, and charged afterwards.

**Fix.** The run count is charged before arrays of the exact size are allocated. A `MemoryLimitException` passes through `Decoder.decodeAll`, so that neither a store nor a cache takes a shortage for damaged data.

**Cost.** None.

**Test.** `BlameRecordsTest`, and `StoreMemoryTest.blameAboveTheHeapIsRejectedAndOtherFilesKeepTheirs`.
