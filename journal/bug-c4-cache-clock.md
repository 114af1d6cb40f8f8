# C4. A cache with a wrong clock accepts an expired token, or rejects a valid one

**Found by.** An independent tester of the core (a model).

**How it showed.** A host 10 minutes behind served a new land to an expired token. One 10 minutes ahead answered 401 to a valid token.

**Cause.** Only the first node sees a token for a read, and a cache trusted its wall clock.

**Fix.** A probe's response to a node carries the time of a majority of the stores in `Piton-Time`. `ClusterClock` advances it by `CLOCK_BOOTTIME`, passes it downstream, and uses it when the wall clock differs by over 10 s.

**Rejected.** The later of the two times fixes only a slow clock. A sample that expires would fail in a partition.

**Cost.** One optional header. A cache that has never reached an upgraded upstream uses its own clock. After a pause that stops every clock, the estimate is late until the next probe.

**Test.** `ClusterClockTest`.

**Second fix.** The script still failed 3 of 3 runs at f51333ce. Only probes carried the time, and a host with one upstream probes every 20 s, so data could arrive long before it.

- Every response to a node now has `Piton-Time`. A response of unknown delay is a lower bound, which only advances the estimate.
- A read that was admitted before the cache knew the time has its token checked again before its response. A store checks that of a write.
- The file `clock` keeps the estimate with the boot id, for a restart during an outage. A cache waits for its first probes before it listens.

A tester of the fix (a model) found three gaps. Hosted commands begin their response first, so the check now also follows each wait for the upstream. A pause that stops the boot clock
leaves a late estimate, so any correction by over 3 s causes the check, and the record is only a lower bound if the wall clock has jumped since. Treating it always as one rejected
valid tokens on a fast host, as another tester showed.

**Cost of the second fix.** A header in each response between nodes. A cache's start takes one probe longer, or 3 s if the upstream does not respond.

**Tests of the second fix.** `ClusterClockTest`, `ClockSkewTest.hostThatStartsWithASlowClockRejectsAnExpiredToken`.

**Third fix.** In an outage, a cache still accepted an expired token in two cases.

- A pause that stops the boot clock looks like a forward step of the wall clock, and the cache assumed the step. Now it keeps bounds that cover both, and a token that expires between them gets a 503.
  It probes its upstream until the doubt ends, and meanwhile reports no time downstream. A probe counts as current only if the wall clock also measured under 2 s.
- A boot discarded the record. Its last time, written every 10 s, is now a lower bound after a boot. A tester of the fix (a model) showed that only responses caused
  that write, so a boot lost the time of an outage; a timer does it now.

**Cost of the third fix.** After a forward step of a cache's wall clock past a valid token's expiry, that token gets 503 for up to 500 ms and a probe, or for the rest of an outage. The same holds for a fast clock that is stepped back only in part, which equals a pause after which that clock was set right. A small synced write every 10 s.

**Tests of the third fix.** `ClockSkewTest.hostWhoseWallClockJumpsPastTheExpiryAsksItsUpstream`, `ClusterClockTest`. No test covers the wall clock's check of a probe, or the interval of the probes.

**Still open, and no fix exists.** Take a cache in an outage whose machine was off or paused for an hour that none of its clocks counted, and one that was off or paused for a second. Their clocks,
files and messages are equal. A token that expired in that hour must be rejected by the first, and a read of a known id with it must be served by the second.
`known-bugs/operations/paused_host_accepts_expired_token_in_outage.py` shows the pause.
