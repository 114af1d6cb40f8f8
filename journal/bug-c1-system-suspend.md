# C1. With local reads, main is stale or goes back after a system suspend

**Found by.** An independent tester of the core (a model).

**How it showed.** A region cache and its host that were suspended together returned a main without an acknowledged land. After the leader and a central cache were, main went back.

**Cause.** `CLOCK_MONOTONIC_RAW` omits a suspend, so an expired schedule looked valid.

**Fix.** The stores confirm every read of main; [C3](bug-c3-stopped-clocks.md) has the argument, the cost and the tests.

**Rejected.** Discarding clock samples when `CLOCK_BOOTTIME` shows a suspend does not cover a pause that stops every clock.
