# read_limits-4. Concurrent checkouts of large files crash a host

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** 86 checkouts of files of 8 to 33 MiB ended a host of 256 MiB with an `OutOfMemoryError`.

**Cause.** A response reserved 1 MiB. One that streams chunks of 1 MiB holds each as it was read, as a copy and decoded, and on a miss also its window.

**Fix.** Before an object of 512 KiB or more, a response takes 3 MiB of a second budget (`ChunkMemory`), of which hits, misses and large responses each have one.
While others wait, a holder gives it up after a second, with its upstream stream. A hit that is passed on as frames needs none.

**Rejected.** Reserving 4 MiB for every response would cut a host's concurrent small checkouts from 28 to 7.
Keeping the memory to the end would do that to every large checkout with one large file.

**Cost.** On 256 MiB, one subject streams at most 7 large objects at once in each small class, and 14 in `large`; the others take turns. That slows many slow readers of large files. Not measured.

**Test.** `CheckoutMemoryTest.checkoutsOfLargeFilesAreExact` and `ResponseMemoryTest.streamsOfLargeObjectsTakeTurnsWithinTheirBudget`.
