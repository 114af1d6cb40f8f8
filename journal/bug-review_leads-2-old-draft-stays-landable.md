# review_leads-2, review_leads-6, drafts-13, and the sibling of a reverted squash. An old draft can still land

**Found by.** Independent testers of drafts and of earlier leads (models).

**How it showed.** A removed file landed after an admin abandoned the amendment but not its rebase, after an amendment at cluster version 6, and in the squash of a sibling stack. A change whose resolution had moved its file landed twice.

**Cause.** The check needed the amendment itself to be alive and recorded, accepted any second squash, and left a second land to the conflict rule.

**Fix.** An amendment counts while any rewrite of it is not abandoned, and needs cluster version 7. `StackRules` refuses a draft whose change has landed on the target since its base. A second squash must have each draft of the first that rewrote a file of a draft below it.

**Rejected.** Requiring the whole first stack, which refuses for ever if an unrelated draft of it has become empty.

**Cost.** None measured.

**Test.** `SquashTest`, `DraftTargetModelTest`.
