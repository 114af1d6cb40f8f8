# S7. The old machine of a replaced store wins an election

**Found by** an independent tester of operations (a model).

**How it showed.** A paused machine was replaced under its name. When it resumed, it and a store that had missed a land elected a leader,
and main forked.

**Cause.** A peer was identified by its name alone, so two processes had one vote each under one name.

**Fix.** Each process has a random id. Before the two rounds of its gate it reads the newest counter of its name from a sufficient set of
peers, and registers a higher one, which each responder syncs. Handshakes and probes carry the table, `Incarnations`. Requests and responses
of a superseded process count for nothing except probes, and that process reopens its store through the gate. A peer refuses to register a
process while it reaches another one at its own address for the name, so the old machine cannot displace a running replacement.

Checking only the address was rejected: a store that keeps its old node.toml would still vote with the old machine. Stopping a superseded
process for good was rejected too: after a takeover in both directions, the right machine would stay down.

Release 0.3.0 accepted every process of an earlier release, and this file called that unavoidable. A second reading showed that it is not: a store
cannot go back past 0.3.0 without a restore, so such a process is older than any registration of its name. Since 0.4.0 its messages are rejected,
in both directions. That includes probes, since it would never stop by itself, and its response could lower the bound of a recovering peer.

Two cases cannot be fenced:

- **An only voter.** Two machines that start from copies of its disk exchange no message, and each has the input of a plain restart, which must open.
  Binding the disk to a machine would forbid moving it. Caches cannot arbitrate, since each machine may serve its own, or clients directly.
- **A memory image of the current process.** Follower B acknowledges an entry that C lacks, B returns to an earlier image, and leader A fails. B and C
  then have exactly the state of a run in which B's machine was suspended and A failed before it sent the entry. In that run they must elect a
  leader, and B's gate, which would await A, must not close. Clocks do not help, since a suspension has the same effect on them.
  A hypervisor's generation id can tell the two apart, but it is an input from outside that not every platform has.

`REPLACEMENT` in `spec/recovery_gate.pml` lets the old process run on. With three voters it is safe in 0.7 to 24 million states, and without the registration a term gets two leaders.
It assumes that probes reach the new process, and counts the replaced store among the minority that has lost data until its gate opens, even with a copy of the disk. Without that, Spin found two leaders
after a second store lost its disk.

**Cost.** One more round of probes and one sync on each peer at every start. A replacement at a new address waits while a peer still reaches
the old process. One new file, and new optional fields in handshakes and probes.

**Test.** `ReplacedMachineTest.oldMachineFormsNoQuorumWithFollowerThatMissedACommit`, and `IncarnationsTest` for an earlier release.
