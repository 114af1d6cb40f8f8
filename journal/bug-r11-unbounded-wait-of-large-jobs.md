# R11. An overloaded host neither serves nor refuses a large job

**Found by.** The check of a run on 500 machines. An independent tester of the read path's limits (a model) wrote its script.

**How it showed.** 543 jobs had neither a result nor an error two minutes after the load had ended.

**Cause.** A large job's deadline was extended for as long as any large response advanced.

**Fix.** After about 5 s of waiting, `LargeQueue` forecasts the job's end from the measured rates: jobs share the host by least remaining work, and other responses keep their own rate.
A job that would take longer than 60 s plus ten times its time alone is refused. An accepted one waits that long at most, and a Git clone, whose work is unknown, 10 minutes.

**Rejected.** Judging every job by its end would refuse some of 32 equal checkouts wherever one takes over 2.7 s. A burst that fits in the slots is judged by its start.

**Open.** A job that has a slot is never refused, so later small jobs can still delay it past the limit. R26, the collapse of a cold host under a burst, is unchanged.

**Cost.** A burst that the host would have served in minutes is partly refused. The forecast was checked only by its test and the script, in which the job exited with code 4 after 6 s.

**Test.** `LargeQueueTest` and `WaitingInTurnTest.jobThatCannotBeServedInTimeIsRefusedAlthoughOthersAdvance`.
