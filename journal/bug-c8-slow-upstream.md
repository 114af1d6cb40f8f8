# C8. A slow upstream outlasts the request's deadline

**Found by.** An independent tester of the caches (a model).

**How it showed.** Over a link of 300 kB/s, a read of 8 MiB got no byte for 28 s.

**Cause.** After the headers, only an idle timeout applied, and a fetch sent nothing until its buffer was full.

**Fix.** `Attempt` ends a node's wait for a fetch or a query at the request's deadline. A load that has taken 1 s passes on each object as it arrives, and that output restarts the deadline. If the output blocks for 1 s, those who joined the load claim it themselves.

**Rejected.** Cutting the upstream response wastes the bytes in flight, which then delay the next request on the same connection.

**Cost.** An object that takes over 8 s to arrive is now a 503.

**Test.** `SlowLoadTest.slowUpstreamResponseIsPassedOnBeforeItEnds`.
