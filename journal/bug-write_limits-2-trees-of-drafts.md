# write_limits-2. A burst of drafts exhausts the leader's heap

**Found by.** An independent tester of the stores' limits (a model).

**How it showed.** 1,000 writers of drafts with 250 scattered files caused full collections, elections and an `OutOfMemoryError`, on one leader after another.

**Cause.** A proposal kept all new trees of its draft, about 14 KB a file, until its entry was applied. Admission assumed 512 bytes a file, and nothing for a staged write's entry.

**Fix.** A draft drops its trees once they are written. Until then they count toward 1/16 of the heap, above which each draft waits for its writes every 32 KiB.
A write that stages its trees is charged 1 MiB more.

**Rejected.** Reserving the worst case would let only five such drafts be prepared at once. Always waiting for the writes would delay every small draft.

**Cost.** About 110 staged writes are in progress on 1 GiB, where 1,000 could be. Speed was not measured. The script's leader had 1 full collection and no election, at a load average of 98.

**Test.** `DerivedTreesTest`.
