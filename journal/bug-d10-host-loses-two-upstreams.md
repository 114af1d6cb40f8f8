# D10. A host that loses two region caches learns a revocation after 10 s

**Found by.** An independent audit of the tests and the promises (a model).

**How it showed.** By reading: the promise of 2 s had been narrowed to one failed node.

**Cause.** A host waits on two long polls, and a poll of a node that fails silently ends only at its timeout.

**Fix.** It waits on three.

**Rejected.** Probing from each idle host costs four requests a second. Polling every region cache would make each hold a stream for every host of its region.

**Cost.** One more stream for each host in a region with three or more caches. A host that loses three at once still takes 10 s.

**Test.** `JoinTest`.
