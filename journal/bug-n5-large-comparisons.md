# N5. Two rebases or patches of a large file end a host

**Found by.** An independent tester of merges (a model).

**How it showed.** Two patches of a 16 MB file at once ended a host of 256 MiB.

**Cause.** A query's slot was its only reservation, and two slots of 100 MiB lay outside the heap pool.

**Fix.** Patches, merges and rename detection reserve 16 times the content in a new `comparison` budget before they read it. A larger one than the budget runs alone, and a holder is subject to the stall rule.

That was not enough: one rebase of three versions with 1,990,000 lines each still ended a host whose cache was full. A diff now frees its tables early and keeps an edit in 16 bytes, and a merge writes its result in segments. A million conflicts, or a union merge, still ended it. So a comparison or a write that needs over half of the heap also empties the cache's memory, and a comparison above 3/4 is a 413.

**Rejected.** One slot would let a grep block every query. `holdMemory` would reject files that one request can merge.

**Cost.** On a default host, comparisons of over 2 MB run one at a time.

**Test.** `StoreMemoryTest.concurrentPatchesOfLargestFileFitInHost` and `rebaseOfLargestFileFitsBesideFullCache`.
