# N5. Two rebases or patches of a large file end a host

**Found by.** An independent tester of merges (a model).

**How it showed.** Two patches of a 16 MB file at once ended a host of 256 MiB.

**Cause.** A query's slot was its only reservation, and two slots of 100 MiB lay outside the heap pool.

**Fix.** Patches, merges and rename detection reserve 16 times the content in a new `comparison` budget before they read it. A larger one than the budget runs alone, and a holder is subject to the stall rule.

**Rejected.** One slot would let a grep block every query. `holdMemory` would reject files that one request can merge.

**Cost.** On a default host, comparisons of over 2 MB run one at a time.

**Test.** `StoreMemoryTest.concurrentPatchesOfLargestFileFitInHost`.
