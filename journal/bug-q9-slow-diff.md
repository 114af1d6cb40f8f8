# Q9. A diff whose first bytes take 12 s always exits 4

**Found by.** An independent tester of queries (a model).

**How it showed.** `piton diff -M` of 32,000 moved files, or of a very large file, timed out on every run and kept its slot.

**Cause.** Nothing was sent during rename detection, hashing or the first 32 KiB, and clients wait 12 s. Those steps did not check for cancellation.

**Fix.** They now check, and a hosted `diff` sends a heartbeat from those checks once a second. A patch is flushed once a second. The SDK waits 2 minutes for a patch or a diff with renames.

**Cost.** A diff with renames is no longer hedged.

**Test.** `PatchWriterTest.reportsStepsBeforeTheFirstByteOfLargeFile`.
