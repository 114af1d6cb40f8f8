# store_leads-8. Lands on a branch make lands on main fail

**Found by.** An independent tester of the stores' leads (a model).

**How it showed.** Beside 5,000 writers on one branch, 40% of another subject's lands were refused.

**Cause.** A land held one of the 4,096 permits while it waited for its branch's lock.

**Fix.** It takes the lock first. Admission's slots, which subjects share fairly, bound the waiters.

**Open.** R31 and R32 are unchanged.

**Cost.** None measured.

**Test.** `BranchTest.landThatWaitsForItsBranchHoldsNoWritePermit`.
