# recorded-4. In an outage, a query fails only after up to 30 s

**Found by.** An independent tester with a recorded load (a model). Also covers R24 and D13.

**How it showed.** On a host that was cut off, a diff took up to 30 s to fail, a grep 13 s and a mount's miss 15 s.

**Cause.** Each wait of a query or a stream began a new timeout, also after a wait in the queue or one that had failed. A mount's timeout was 15 s.

**Fix.** `StallTime` counts such waits until the next progress: output, a response of the upstream, or a second of computation. A mount's miss fails after 9 s.

**Open.** R25, the time before the handler, and D16, an upload's extra time after its last byte, are unchanged.

**Cost.** A mount's read no longer outlasts an outage of 9 to 15 s.

**Test.** `StallTimeTest`.
