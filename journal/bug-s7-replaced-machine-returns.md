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

Three cases cannot be fenced: an only voter, which has no peer; a memory image of the current process, which has its id; and an old machine
that runs a release before 0.3.0. The rule is not in the Spin models.

**Cost.** One more round of probes and one sync on each peer at every start. A replacement at a new address waits while a peer still reaches
the old process. One new file, and new optional fields in handshakes and probes.

**Test.** `ReplacedMachineTest.oldMachineFormsNoQuorumWithFollowerThatMissedACommit`.
