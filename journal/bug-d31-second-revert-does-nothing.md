# D31. A second conflicting `revert --merge` exits 0 and reverts nothing

**Found by** an independent tester of the clients (a model).

**How it showed.** A changeset was reverted with a resolution, applied again, and reverted again.

**Cause.** The intermediate revert has the reverted changeset as its base, so its key always named the first draft. The rebase dropped that
as landed.

**Fix.** The command derives the next key for every change that has no open draft, and not only for an abandoned one.

**Cost.** One more request for each earlier revert of that changeset.

**Tests.** `RepeatedDraftTest.secondRevertWithConflictsIsNotTheLandedOne`.
