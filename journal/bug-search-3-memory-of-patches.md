# search-3. Concurrent `show` jobs crash a host

**Found by.** An independent tester of search (a model). Also covers search-4.

**How it showed.** 200 jobs that show eight files of 500 KB, or 24 with `--stat` on lines of 9 MB, ended a host with an `OutOfMemoryError`.

**Cause.** Only the slots of `query` bounded a patch's batch of blobs, but `show` and `log` run as `bulk`. The parser of a patch kept the buffer of its longest line.

**Fix.** A patch and a search for renames wait for result memory for their batch. The parser drops a long line's buffer, within that file's comparison.

**Rejected.** Moving them to `query` would let two long logs shut out every small `show`.

**A first version was a regression** (flimits-2), which an independent tester of these fixes (a model) found: four slow readers held all result memory with batches of 4 MiB.
Outside `query`, a batch now has 256 KiB (`PatchMemoryTest`).

**Cost.** An uncached `show` takes one upstream request for each 256 KiB. A host of 256 MiB writes about 40 large patches of files of 50 KB at once. Not measured.

**Test.** `HostedPatchTest.concurrentPatchesAndTheirSummariesFitInHost`.
