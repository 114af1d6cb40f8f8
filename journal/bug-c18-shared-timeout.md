# C18. One job's short timeout fails another job's read

**Found by.** An independent tester of the caches (a model).

**How it showed.** A read with the default timeout got the 503 of a concurrent read with a short one.

**Cause.** Each tier gives the next up to 500 ms less, so the owner's timeout came back before its own deadline, and was shared.

**Fix.** A load is cancelled, and claimed by a request that joined it, if its owner has under 2 s left, was preempted or lacks memory.

**Cost.** None.

**Test.** `SlowLoadTest.failureNearTheDeadlineOfItsOwnerIsNotShared`.
