# C13. A subject's unservable misses fail its reads that the region can serve

**Found by.** An independent tester of the core (a model).

**How it showed.** During a partition, 3,000 jobs that read an unknown changeset made reads of cached files fail with 503.

**Cause.** A miss kept its slot for the 8 s that an isolated region takes to fail.

**Fix.** A miss that holds no data offers its slot while it waits for the first byte, as the owner of a load or after joining one. While other requests wait, the controller takes slots that have been offered for 250 ms.

**Rejected.** Rejecting a miss when too many are idle would reject servable ones too.

**Cost.** Idle misses take memory, so a host of 256 MiB takes at most 4,096 slots.

**Test.** `OfferedSlotsTest`.

**Second fix.** With 8,000 jobs, those 4,096 and the class were full, and 13 of 20 reads still failed. Now, for 8 s after an idle miss has failed as unavailable, a miss that finds no room to idle gets a 503 after its 250 ms, if requests of its own subject are queued. Admission interrupts its thread, and only during the wait for the upstream. All 20 reads then succeeded, with one unknown id and with distinct ones. Failing such misses without a sign of an outage was rejected, since that would fail a burst behind a slow upstream. The cost: in that state, a servable miss of that subject also fails if its first byte takes over 250 ms.

**Open.** Only the upstream knows whether a miss is servable, so each needs a slot for 250 ms, and a default host tries about 3,000 a second. With 12,000 jobs its queue overflowed its wait of 2 s, and 4 of 20 reads failed. Some such rate exists for any heap.
