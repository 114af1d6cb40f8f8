# C21. In an outage, an unservable read fails other reads of its changeset

**Found by** an independent tester of the caches (a model).

**Symptom.** At a cold host, 11 unservable reads made 10 of 10 reads of files that the region held fail with 503. One alone delayed them by up to 7.7 s.

**Cause.** A read joined the load of the changeset or of a tree, which another read had requested in one batch with its unservable file. That load ends only with its batch.

**Fix.** Once a batch has received no object for 2 s, a request with other misses leaves it. It loads its part itself, and shares that load only with equal requests.
[The record of failed misses](bug-c13-miss-flood.md) had the same mistake, since it named only the first object. It now has a hash of the whole request.

**Rejected.** Admitting what the batch has received does not suffice: the upstream buffers its response, so that may be nothing.

**A regression of the fix.** With responses of 3.3 s, a read left each of two healthy batches and timed out, as a tester (a model) showed. The 2 s now grow to twice the latency of the last batch that succeeded.

**Cost.** When an upstream turns silent for 2 s, each distinct request goes upstream, where overlapping ones shared a load before. Such a request has lost 2 s of its deadline if the upstream was only slow.
After a slow response, a read stays with a stalled batch for longer, until another load succeeds. A servable read can wait 2 s for each such batch.

**Short timeouts.** A read whose timeout ended before the batch counted as stalled still failed. Leaving at half of the remaining time fixed that, and was reverted: without any outage, a read with
a timeout of 2 s then left healthy batches of 0.85 s, and failed. Nothing tells a stalled batch from a slow one, so the read now waits for both: at half of its remaining time a `HedgedLoad` requests its own
part on another thread, and the first copy wins. A hedge runs outside the request's slot, so a cache runs at most 16. Hedging in place of leaving after 2 s was rejected for that reason: 5,000 idle misses
would each hold a buffer when the upstream returns.

**The same kind.** A batch that failed within 2 s passed its 503 to every read that had joined it. Only equal requests share a failure now.

**Tests.** `StalledBatchTest`, and `OutageTest.readStaysWithTheBatchOfAnUpstreamThatIsKnownToBeSlow`.
