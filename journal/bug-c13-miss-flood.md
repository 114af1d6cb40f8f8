# C13. A subject's unservable misses fail its reads that the region can serve

**Found by.** An independent tester of the core (a model).

**How it showed.** During a partition, 3,000 jobs that read an unknown changeset made reads of cached files fail with 503.

**Cause.** A miss kept its slot for the 8 s that an isolated region takes to fail.

**Fix.** A miss that holds no data offers its slot while it waits for the first byte, as the owner of a load or after joining one. While other requests wait, the controller takes slots that have been offered for 250 ms.

**Rejected.** Rejecting a miss when too many are idle would reject servable ones too.

**Cost.** Idle misses take memory, so a host of 256 MiB takes at most 4,096 slots.

**Test.** `OfferedSlotsTest`.

**Second fix.** With 8,000 jobs, those 4,096 and the class were full, and 13 of 20 reads still failed. Now, for 8 s after an idle miss has failed as unavailable, a miss that finds no room to idle gets a 503 after its 250 ms, if requests of its own subject are queued. Admission interrupts its thread, and only during the wait for the upstream. All 20 reads then succeeded, with one unknown id and with distinct ones. Failing such misses without a sign of an outage was rejected, since that would fail a burst behind a slow upstream. The cost: in that state, a servable miss of that subject also fails if its first byte takes over 250 ms.

**Third fix.** The documented 5,000 concurrent misses held only for single files. With 5,000 jobs that request archives, 19 of 20 servable ones failed: that class has 224 slots
for a subject on two cores, and tried 900 misses a second. With distinct ids, 5 of 20 file reads failed in the outage's first 8 s.

- Once a miss has waited 1 s, the others give up their slots at once, and one that the upstream serves goes to the front of its queue.
- A host of 256 MiB holds 5,120 idle misses. Past that, the subject's oldest fails in place of its newest.
- A wait of 5 s also counts as an outage.

All 20 archives then succeeded with 5,000 jobs that retry at once, with one unknown id and with distinct ones. The tests are in `OfferedSlotsTest`.

**Fourth fix.** 0.5.0 was worse than 0.4.0 above 5,000 jobs. [The bound on the heap](bug-n18-miss-flood-ends-host.md) had shortened the queue of misses from 8,192 to about 640 whenever the idle ones are at their
limit. The jobs' retries filled it, and a full queue drops its newest request, servable or not. A node now remembers for 8 s a hash of the misses whose wait failed. In an outage, an equal miss of the same subject gets
its 503 before the queue, if its subject has queued misses. Failed reads out of 60, one run each, at a load average of 60 to 90 on 32 cores:

| Flood | 0.4.0 | Before | After |
|---|---|---|---|
| 8,000 jobs, one id | 0 | 2 with 503 | 0 |
| 13,000 jobs, one id | | 29 with 503 | 2 with 429 |
| 13,000 jobs, each repeats its own id | | 8 with 503, 20 with 429 | 20 with 429 |

A 429 comes from the queue of every read, when the processors are saturated. The cost: at most 16,384 remembered hashes at a default host, and a miss that becomes servable can fail for 8 s more while such a flood
lasts. The test is `OfferedSlotsTest.retryOfAFailedMissStaysOutOfItsSubjectsQueue`.

**Open, and no complete fix exists.** A miss of an id that the node has not tried is servable or not by what only the upstream knows. It must wait for the response, and holds memory meanwhile. A finite heap
therefore fails some of a large enough flood, and cannot choose the unservable ones. In an outage's first 5 s, a node also cannot tell it from a slow upstream.
`known-bugs/known_core/miss_flood_fails_reads_that_region_holds.py` sends new ids.
