# drafts-2, drafts-15, drafts-9, review_leads-10, and the foreign rebase of access-21. A change leaves its target

**Found by.** Independent testers of drafts and of earlier leads (models).

**How it showed.** After its author had rebased a draft onto a release branch, the example queue landed the old draft on main, or rebased it back. A host of 0.6.0 rebased a branch's draft onto main. Any draft token could move another subject's change, and a branch's draft landed on a branch that was created from it.

**Cause.** A change had no target. Each rewrite took its branch from the sender, and a superseded draft could land wherever it had been made.

**Fix.** A change's target is the branch of its latest draft. On the leader, `TargetRules` lets only the proposer or an admin change it, and never from a branch's draft to main. `StackRules` refuses the land of a draft with another target, and a move excludes lands as an amendment does. `RewriteRules` makes the rebase of such a draft a 409. A draft records whether its branch was `inherited`, and only then fits a derived branch. Every draft but a change's first is checked for an earlier squash. The queue compares branches too.

**Rejected.** A copy in a new change, which leaves the old draft open, although the author asked for a move. A conflict for a `require_open` draft of another branch: the queue of 0.7.0 would repeat that for ever, and the rule of the target already refuses the land.

**Cost.** The land of a rebased draft reads its change's record, as before, and a publication reads it twice more. Not measured. Drafts of 0.7.0 lack `inherited`, so one of those needs a rebase to land on a derived branch.

**Test.** `DraftTargetTest`, `DraftTargetModelTest`.
