# C14. A graceful stop of one cache fails requests at the hosts

**Found by** an independent tester of recorded histories (a model).

**Symptom.** During a rolling restart, a part of each burst got a 503.

**Cause.** The draining node's rejection was retried only within the budget of 32.

**Fix.** That rejection is a failover, as a refused connection is. It is recognized by its message, which every release sends; a new header
would not cover the restart that installs this one.

**Cost.** A tier that relays the rejection makes its client try its other nodes too.

**Test.** `AttemptPlannerTest.everyCallOfABurstLeavesADrainingNode`.
