# D5. A rebase of an abandoned draft succeeds

**Found by** an independent tester of merges (a model).

**How it showed.** A rebase of a stack with an abandoned draft returned 200 or 409. A rebase onto an abandoned draft superseded a valid
draft with one that could never land.

**Cause.** Only the publication checked states, and only those of sources that had a replacement.

**Fix.** A rebase first reads the states of both stacks with `DraftService.readStatuses`. The entry checks the dropped sources and the stack
of `onto` again, which settles a race with an abandon. The scope check covers dropped sources too.

**Cost.** One new call between nodes, and one more round trip to a store for each rebase.

**Tests.** `ChangeLifecycleTest`: `rebaseRejectsAbandonedDraftBeforeAnyOtherResult`, `rebaseSupersedesDroppedDrafts`.
