# Q3. `piton blame` replaces bytes that are not UTF-8

**Found by.** An independent tester of queries (a model).

**How it showed.** A file in windows-1251 was printed with U+FFFD, also into a pipe.

**Cause.** The content was decoded as UTF-8.

**Fix.** Lines are printed as bytes, and decoded only for a terminal.

**Cost.** None.

**Test.** `HostedMemoryTest.concurrentBlamesWaitForMemoryAndKeepEveryByte`.
