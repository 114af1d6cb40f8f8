# D35. A stack's rebase supersedes a concurrent resolution of a lower draft

**Found by** an independent tester of recorded histories (a model).

**How it showed.** Both requests got a 200, and the queue landed the content that the author had replaced.

**Cause.** The check of D20 used states that were read before the merge.

**Fix.** The publication names the open draft that it saw for each lower change. The leader compares them after a read index, under a lock
that excludes other publications of those changes until its entry is applied. After a mismatch the rebase starts again, and so gives the 409
of D20.

A node of 0.3.0 neither sends nor forwards those names. For a publication without them, the leader repeats the checks of D20 itself, and
then compares the states that it saw. A refusal of every such publication would have blocked stacks during an upgrade.

**Failed and rejected attempts.** A new entry type would need an upgrade gate, and would end the return to 0.3.0. Reading the states again
before the publication only narrows the race.
A tester found two defects of the first version. It omitted the lower drafts that the rebase drops. And it started again only once, so
concurrent rebases of drafts on one lower draft got a 503. It now repeats for as long as a request may wait.

**Cost.** One read index for the rebase of a stack, and a new form of a call between nodes. Through a node of 0.3.0, the leader
merges each superseded lower draft twice, and a refusal that the node does not find itself is a 503. The leader must run 0.5.0.

**Tests.** `ChangeLifecycleTest.resolutionThatIsInFlightFailsTheRebaseOfItsStack`, `concurrentRebasesOfSiblingsAllSucceed` and
`leaderChecksAPublicationWithoutExpectations`.
