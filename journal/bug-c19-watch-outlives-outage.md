# C19. A watch outlives an outage for longer with each host

**Found by** an independent tester of the caches (a model).

**Symptom.** Each host accepted the resumed watch, and aborted it after its own 10 s.

**Cause.** A node read main only if its own watches had failed, and the client took the opening heartbeat for progress.

**Fix.** A node reads main first unless it has followed main within 5 s, and the opening heartbeat is no progress.

**Cost.** The first watch on a node costs a read of main, and cannot start during an outage.

**Test.** `StalledWatchTest.watchThatResumesOnAnIdleNodeIsRejected`.
