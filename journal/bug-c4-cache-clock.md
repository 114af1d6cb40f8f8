# C4. A cache with a wrong clock accepts an expired token, or rejects a valid one

**Found by.** An independent tester of the core (a model).

**How it showed.** A host 10 minutes behind served a new land to an expired token. One 10 minutes ahead answered 401 to a valid token.

**Cause.** Only the first node sees a token for a read, and a cache trusted its wall clock.

**Fix.** A probe's response to a node carries the time of a majority of the stores in `Piton-Time`. `ClusterClock` advances it by `CLOCK_BOOTTIME`, passes it downstream, and uses it when the wall clock differs by over 10 s.

**Rejected.** The later of the two times fixes only a slow clock. A sample that expires would fail in a partition.

**Cost.** One optional header. A cache that has never reached an upgraded upstream uses its own clock. After a pause that stops every clock, the estimate is late until the next probe.

**Test.** `ClusterClockTest`.

**Still open.** The script failed 3 of 3 runs at f51333ce and 1 of 2 on 0.3.0. A copy that waits 55 s in place of 12 s passed once. By reading, a cache whose first probe
gets no time asks again only after about 20 s, and each tier adds that delay. Probing until a time arrives has not been tried.
