# C3. With local reads, main is stale after a pause that stops every clock

**Found by.** An independent tester of the core (a model).

**How it showed.** A region cache and its host were paused as by a hypervisor, and then returned the tip from before an acknowledged land.

**Cause.** Compare that run with one that has no pause and no land. Both nodes have the same memory, clock readings and messages, so they give the same answer. No rule that skips the round trip is right in both.

**Fix.** No leader starts a schedule, and that code is deleted. A declaration is still parsed. The log entry, the wait for an earlier schedule, and the followers' and caches' sides remain, because a leader of 0.2.0 may have the mode on during an upgrade. 68fa969 is the last commit with the mode. Its scheduler remains in the tests, as the leader against which `VisibilitySimulationTest` runs the caches' side.

**Rejected.** Four partial rules: take no credit; return the newest announced tip from upstream; discard samples after a suspend; reject a host's horizon in the past. They leave equal pauses stale. A lease expires by the stopped clock. A land that waits for every region cache stops when one dies.

**Cost.** From the runs in [local reads](local-reads.md): about 90 ms more for a remote read of main, 60 ms more for a remote checkout, and 160 ms less for a land. Default settings are unchanged.

**Test.** `LocalReadsTest` and `LocalReadSimulationTest` keep their faults and their checks of the order of reads. Where they waited for local reads, they now require that there is none. `mainOnlyAdvancesAcrossSuspendsAndAsymmetricPaths` freezes a region, and then the stores' region, on paths of 172/30 and 30/172 ms.

One rolling upgrade by hand, from 0.2.0 with the mode on and under load, had no stale read among 4,757. The mode went off while one store still ran 0.2.0.
