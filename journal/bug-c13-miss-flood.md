# C13. A subject's unservable misses fail its reads that the region can serve

**Found by.** An independent tester of the core (a model).

**How it showed.** During a partition, 3,000 jobs that read an unknown changeset made reads of cached files fail with 503.

**Cause.** A miss kept its slot for the 8 s that an isolated region takes to fail.

**Fix.** A miss that holds no data offers its slot while it waits for the first byte, as the owner of a load or after joining one. While other requests wait, the controller takes slots that have been offered for 250 ms.

**Rejected.** Rejecting a miss when too many are idle would reject servable ones too.

**Cost.** Idle misses take memory, so a host of 256 MiB takes at most 4,096 slots. A larger flood still fills the class.

**Test.** `OfferedSlotsTest`.
