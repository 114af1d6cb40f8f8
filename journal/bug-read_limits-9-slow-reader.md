# read_limits-9. A steady slow reader is disconnected

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** A client that read 20 KiB/s, ten times the documented minimum, was reset after 30 s.

**Cause.** Linux reports a socket as writable only after a third of its buffer, of up to 4 MiB, has drained.

**Fix.** A write that waits is tried again every 500 ms, and the kernel accepts it as soon as there is room.

**Rejected.** The JDK has no `TCP_NOTSENT_LOWAT`, and a small send buffer would slow distant clients.

**Cost.** Two system calls a second for each blocked response.

**Test.** `StreamedResponseTest.steadySlowReaderReceivesEverything`.
