# read_limits-11. A moment without a free descriptor deletes cached data

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** After one request at its limit of descriptors, a host failed reads of what it had cached, in an outage.

**Cause.** Every failure to open a segment counted as damage, and a failed write also dropped a quarter of the log.

**Fix.** A file that exists and does not open is a miss. Without a free descriptor, a sync is postponed and a failed write drops only its own segment.

**Cost.** A segment that never opens stays until it is evicted.

**Test.** `DescriptorLimitTest`.
