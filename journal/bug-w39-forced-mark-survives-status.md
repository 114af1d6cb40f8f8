# W39. A new ignored file inherits `add --force` from a deleted one

**Found by** an independent tester of the workspace fixes (a model), as a lead.

**Symptom.** After `add --force .env; rm .env; status`, a new `.env` landed.

**Cause.** The fix of [W8](bug-w8-stale-forced-mark.md) dropped the mark only in a command that moves the base.

**Fix.** Every command that opens the workspace drops it. A file that is replaced with no command in between keeps the mark, since that is
how an editor saves.

The same tester saw that [W25](bug-w25-moved-untracked-conflict.md) remained for a conflict that 0.2.0 wrote, which lists it with the
forced files. The `unresolved` mark now follows such a file too.

**Cost.** One `statx` for each forced file in each command.

**Test.** `ChangedIgnoreRulesTest.anyCommandEndsTheForcedMarkOfADeletedFile` and
`UnresolvedMarksTest.markOfAnEarlierReleaseFollowsAFileThatMainDeleted`.
