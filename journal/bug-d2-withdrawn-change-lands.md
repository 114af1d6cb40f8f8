# D2. A change lands after its author abandoned its only open draft

**Found by** an independent tester of the clients (a model).

**How it showed.** The author rebased a draft and abandoned the result. A queue then landed its own earlier rebase.

**Cause.** An abandon covered only the named draft and later ones.

**Fix.** An abandon of one of the author's drafts covers every draft of the change that has not landed. It is a 400 if the change has landed
since that draft's base. Refusing after any land was rejected: a change that was reverted and applied again could never be withdrawn.

**Cost.** While a store of an earlier release votes, an abandon that covers earlier drafts is a 503. Earlier drafts of a change that was
withdrawn under 0.2.0 stay superseded until the change's first draft is abandoned.

**Tests.** `ChangeLifecycleTest`: `abandonOfNewestDraftWithdrawsEarlierDrafts`, `abandonFailsAfterEarlierDraftLanded`,
`onlyRebaseOntoTheLandReopensAChange`.
