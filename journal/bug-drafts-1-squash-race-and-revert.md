# drafts-1, drafts-3. A racing land or a revert lands the file that a squash omitted

**Found by.** An independent tester of drafts (a model).

**How it showed.** A land of the lower draft that raced the stack's squash succeeded after it, in about half of the rounds. `revert` of the squashed top draft created the file that this draft had deleted.

**Cause.** The check for an earlier squash ran before the sequencer, which rechecks only a land's net paths. A revert took the squash for a land of each draft alone.

**Fix.** `ChangeLocks` lets two lands of a change overlap only if both land the same draft, and neither is a squash. The revert of a draft that landed in a squash is refused, and names the squash. That also holds with the draft itself as `onto`.

**Rejected.** Excluding all lands of a change from each other, and from its updates: the conflict rule and the state machine already order those, without a wait.

**Cost.** Such lands wait for each other's commit. Not measured.

**Test.** `SquashTest`, `DraftTargetModelTest`.
