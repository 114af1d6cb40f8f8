# S33. A single store logs a failed write of its term at every start

**Found by** an independent tester (a model), as a lead.

**How it showed.** `failed to persist term=1 and votedFor=..., stepping down` at the level ERROR, after which the store led.

**Cause.** SOFAJRaft elects an only voter during `init`. The fix of S16 ends that election by reporting the vote as failed, and the library logs that.

**Fix.** The node's log drops this one message. A write of the term that does fail reaches the fatal error handler, which logs its cause and stops the store.

**Cost.** None.

**Test.** `SingleStoreTest.logsNoErrorWhenItStarts`.
