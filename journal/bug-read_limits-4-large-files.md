# read_limits-4. Concurrent checkouts of large files crash a host

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** 86 checkouts of files of 8 to 33 MiB ended a host of 256 MiB with an `OutOfMemoryError`.

**Cause.** A response reserved 1 MiB. One that streams chunks of 1 MiB holds each as it was read, as a copy and decoded, and on a miss also its window.

**Fix.** Before an object of 512 KiB or more, a response takes 3 MiB of a second budget (`ChunkMemory`), of which misses, small and large checkouts each have one. Any other download takes 2 MiB of a fourth.
While others wait, a holder gives it up after a second, with its upstream stream. A hit that is passed on as frames needs none.

**Rejected.** Reserving 4 MiB for every response would cut a host's concurrent small checkouts from 28 to 7.
Keeping the memory to the end would do that to every large checkout with one large file.

**A first version was a regression** (flimits-1), which an independent tester of these fixes (a model) found. It gave a subject 7 grants, and a turn cannot end within a write, so seven readers at 100 KB/s
had all other downloads refused. Each of the 28 reservations can now have a grant for a cached file (`ResponseMemoryTest.everyReaderOfACachedLargeFileGetsItsMemoryWithoutATurn`).
Raising all three budgets to 1/4 of the heap instead was worse: in one run of the script, 56 of 258 jobs exited with code 4, against none before.

**Cost.** On 256 MiB, one subject has at most 7 misses, 7 small and 14 large checkouts that stream large objects; the others take turns, and behind slow readers may be refused. Not measured.

**Test.** `CheckoutMemoryTest.checkoutsOfLargeFilesAreExact` and `ResponseMemoryTest.streamsOfLargeObjectsTakeTurnsWithinTheirBudget`.
