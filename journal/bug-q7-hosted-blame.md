# Q7. Concurrent blames through a host's socket exit 4 without waiting

**Found by.** An independent tester of queries (a model).

**How it showed.** 7 of 8 blames of a 4 MB file exited 4 at once.

**Cause.** The content was charged outside `computeWithMemory`.

**Fix.** The blame and its content are read inside it, into an array of the exact size.

**Cost.** None.

**Test.** `HostedMemoryTest.concurrentBlamesWaitForMemoryAndKeepEveryByte`.
