# N2. One landed file makes the blame follower end every store

**Found by.** An independent tester of the core (a model).

**How it showed.** A store of 512 MiB exited after a land of a 16 MiB file with 11 million lines, and again at each start.

**Cause.** The gate took a derivation to cost twice the content, but the cost follows lines and runs. The follower had no request, so no limit applied.

**Fix.** Derivations share a quarter of the heap (`BlameMemory`). A step reserves its worst case by the sizes of both versions, checks an estimate from their lines before the diff, and checks the run count while it grows. The diff no longer keeps its edits. Past the limit the follower skips that file, and a request gets a 413. Caches leave diffs of over 100,000 lines to the stores.

**Rejected.** With one budget, every step of a small file waited for one of a large file, so small steps have a further 1/32 of the heap. A coarser blame would differ between stores with different heaps. Writing the cursor first does not survive the crash, since the database has no write-ahead log.

**Cost.** On a store of 1 GiB, files above 1.8 MB are derived one at a time. After a version that exceeds the limit, later versions of that file get a 413 too, until the heap is larger.

**Test.** `StoreMemoryTest.blameAboveTheHeapIsRejectedAndOtherFilesKeepTheirs`; `largestFileOfOrdinaryLinesHasBlame` shows that the limit is not too low.
