# N17. A small rebase over a huge changeset ends a node

**Found by:** A review of the fix of N16 (by a model).

**Symptom:** These ended a host of 256 MiB or a store of 1 GiB with `OutOfMemoryError`:

| Rebase | Requests at once that ended the host | The store |
|---|---|---|
| One new file, in a directory of 99,000 that main moved | 2 | 10 |
| One moved file, to whose directory main added 99,000 | 2 | 10 |
| One edited file, which main replaced with 400,000 copies | 2 | 10 |
| 15 files that are 2,000 directories deep, on either side | It survived 2 | 10 |
| 200 files in one such directory, edited on both sides | 1 | 10 |

**Cause:** N16 reserved only for the files that the drafts list. A merge also holds the differences and directories that it reads from `onto`,
every ancestor of its paths, and the changesets as which lower drafts landed. The limit of 3/4 of the heap applied only to a stack's largest draft.

**Fix:** `MergeMemory` grows the reservation with each page of those, and with what each lower draft retains. If the budget is in use, the merge
releases everything, waits for at least twice as much, and starts again, so two merges cannot deadlock. It has listed no draft by then. A trace
of renames keeps two copies of a source and one page of deletions, so recorded renames still need no budget. Attribute paths are held once.

**Rejected:** Reserving the worst case would run every rebase alone. A 429 without a wait would fail a small rebase whenever a large one runs.

**Cost:** Such rebases run one at a time: of ten at a store, one completed and nine got a 429 in the first two cases. A default host answers 413
for the 15 deep paths, and for a stack of five drafts of 99,000 files; a store serves both.

**Tests:** `MergeMemoryTest`, `HeldMemoryTest.mergeGrowsOnlyIntoFreeMemory` and `StoreMemoryTest.concurrentRebasesAndRevertsOfManyFilesFitInHost`.
