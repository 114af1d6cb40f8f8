# N18. In an outage, a flood of misses ends a host with a full cache

**Found by** the developer who measured [C13](bug-c13-miss-flood.md) (a model).

**How it showed.** A host of 256 MiB had filled its memory cache. In a partition, 13,000 jobs read distinct unknown ids, and it ran out of memory within seconds. 0.4.0 did too.

**Cause.** Idle misses, each of the two queues of misses, and connections had separate limits. A miss holds a thread also while it is queued, and the sum exceeded the heap.

**Fix.** All misses share the limit of one queue, in which an idle one counts one and a half times. Connections above half of their budget lower it further.
The same flood then left at most 200 MiB after a full collection.

**Failed attempt.** Without the share of the connections, 241 MiB remained.

**A regression of the fix.** The limit fell as soon as a miss became idle, before a queued one had got its slot, so a sweep in between rejected misses that fitted.
`missesPastTheIdleLimitFailOnlyInAnOutage` showed it in CI, and then in 30 of 150 concurrent runs. Free slots now count toward the limit, and 150 of 150 pass. The heap was not measured again. A second reading (a model) found the bound intact: the queue grows only by the number of slots that no miss holds.

**Cost.** With thousands of idle misses, or over about 8,000 connections, a default host rejects misses earlier.

**Test.** `OfferedSlotsTest.idleMissesAndConnectionsShortenTheQueueOfMisses`.
