# operator-10. After a land has raced a squash, no later backup can be restored

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After the race of drafts-1, `backup` exited 0 and replaced the good backup. `restore`, from it or from the bucket, and `verify` then exited 1 with `landed_as=X, expected Y`, permanently.

**Cause.** The lower draft had landed twice, and its row keeps the first land. The full verification required each land to be the one in the row. The check of an increment lacked that rule, so it accepted what a restore refused.

**Fix.** Both verifications share `verifyLandedDraft`, which accepts a row that names an earlier changeset of main. The replay of the draft events still checks that this changeset landed the draft. The fix of drafts-1 alone would have left such a history unrestorable.

**Rejected.** Letting a restore proceed past any finding in an index: it could not tell a faithful index from a damaged one.

**Cost.** One more read for each landed draft in an increment. An increment still does not rebuild the indexes, so only the weekly full check finds their damage.

**Test.** `ChangeLifecycleTest.historyInWhichADraftLandedAgainAfterItsSquashIsIntact`.
