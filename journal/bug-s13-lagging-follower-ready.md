# S13. A follower that is behind reports itself ready

**Found by** an independent tester of the stores (a model).

**How it showed.** `store remove` trusted a follower that was downloading a snapshot, or whose writes hung, and main stopped.

**Cause.** Lag was measured against the follower's own commit index, which stops with its log, and readiness ignored it.

**Fix.** Lag is measured against the leader's commit index, and a follower with 2 s of it is not ready. An idle follower has no lag whatever
its disk does, so a removal first commits an empty upload, which a majority of the remaining voters must sync and apply.

**Cost.** One log entry for each removal. `/healthz` of a follower fails while it is 2 s behind.

**Test.** `StalledFollowerTest.reportsLagWhileItDownloadsASnapshot`.
