# N16. Concurrent rebases of many files end a node

**Found by.** An independent tester of the nodes' fixes (a model).

**How it showed.** Two rebases at once of a draft of 99,000 small files ended a host of 256 MiB with `OutOfMemoryError`. Twelve ended a store of 1 GiB.

**Cause.** The fix of N5 charged only compared content to the `comparison` budget. The paths and trees of a merge were in no budget.

**Fix.** A rebase or a revert reserves them in that budget before it merges: 768 bytes and four copies of the path for each file. One above the budget runs alone. A comparison of content inside the merge grows the reservation without a wait, so two merges cannot deadlock.

With only that, all twelve rebases at the store got a 429: a queued query can preempt the merge that holds the memory, while the oldest queries time out waiting for it. A merge is now exempt from preemption while another query waits for the budget.

**Cost.** On a default host, merges of over about 10,000 files run one at a time for a subject, and a patch of a large file waits for a merge that fills the budget. A waiter gets a 429 after 8 s. A merge of over about 2,800 files gets a 429 at once if others hold the memory for a large file's content. An estimate above 3/4 of the heap is a 413: at 256 MiB, 100,000 files with paths of over about 220 characters. A list of over 256 files is read once more, to measure its paths.

**Test.** `StoreMemoryTest.concurrentRebasesAndRevertsOfManyFilesFitInHost`, `HeldMemoryTest.nestedComparisonFailsWhileAnotherMergeHoldsTheBudget` and `QueryPreemptionTest.mergeKeepsItsSlotWhileOlderQueryWaitsForItsMemory`.
