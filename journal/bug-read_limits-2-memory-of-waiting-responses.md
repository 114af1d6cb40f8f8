# read_limits-2. Responses that wait crash a host

Also covers read_limits-3 and read_limits-7.

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** 1,500 small checkouts during a pause of the stores, or 500 queued large ones, ended a host of 256 MiB with an `OutOfMemoryError`.
One subject's slow readers also stalled the upstream connection of another's misses.

**Cause.** A request released its reservation while it waited for main or for another class, but kept its buffers, its batch and its upstream stream.

**Fix.**

- A fetch defers each wait for capacity until it holds no batch, window or stream (`RequestContext.deferWaits`), and then flushes the job's buffers.
- What remains is charged to the new budget `waiting`. If that is full, the request keeps its slot and reservation, or is refused.
- A small checkout that would have to wait as a large one, or that finds that budget full, drops its first files and starts again after the wait.

**Rejected.** Charging alone: with a batch each, the budget would hold about 70 queued checkouts, and refuse bursts that a host can serve.
Resolving all paths before the first file costs a round trip for each cold checkout of several paths.

**Cost.** On a host without a free large slot, a checkout may write up to 1,500 files twice. Speed was not measured.

**Test.** `ResponseMemoryTest`, `FetchMemoryTest.fetchWaitsForCapacityWithoutAnUpstreamStream` and `CheckoutMemoryTest`.
