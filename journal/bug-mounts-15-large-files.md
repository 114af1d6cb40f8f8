# mounts-15. Named large files are not fetched ahead

**Found by.** An independent tester of mounts (a model).

**How it showed.** In an outage after `mount DIR PATH`, files above 1 MiB gave `EIO`.

**Cause.** A directory of over 8 MiB is divided into files, and only the manifest of a large one was fetched.

**Fix.** Its chunks follow in requests of 8 MiB, and count toward the limit of 1 GiB.

**Cost.** Those bytes are now transferred.

**Test.** `PrefetcherTest.chunksOfLargeFilesAreFetched`.
