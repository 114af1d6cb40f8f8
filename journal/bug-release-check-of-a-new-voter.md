# `store add` can skip the check of a new voter's release

**Found by.** CI, in one of three runs.

**How it showed.** `MembershipTest.refusesVoterOfAReleaseBeforeTheClusterVersion` added the voter, within 3.8 s of its start.

**Cause.** The check takes one failed probe for a store that has not started. Why that probe failed is inferred, not reproduced: the test was too short for a timeout, and a refused connection also fails the calls of the next 50 ms.

**Fix.** Failed probes are repeated for 500 ms.

**Cost.** Adding a store that is down fails 0.5 s later.

**Test.** That test, unchanged. It depends on a race to fail.
