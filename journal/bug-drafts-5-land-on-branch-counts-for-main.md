# drafts-5, fdrafts-3. A land on a branch counts as one on main

**Found by.** An independent tester of drafts (a model).

**How it showed.** After a draft's rebase had landed on a branch, `update` removed its edit, an abandon left it able to land, and a squash there did not keep its drafts off main.

**Cause.** The rules compared the position of a land with that of a draft's base, also in different histories.

**Fix.** A land counts for a draft only if the draft's target has it. That changes what a publication and an abandon do, so they are the new entries `58` and `59`. The workspace and the queue select lands by target too. A squash on any target requires a squash on every other.

**Missed at first.** An independent tester of the fix (a model) landed another subject's draft for main on a branch, with no rebase. That closed it, and its author's `update` dropped the edit. Such a land now needs the proposer or an admin, and a workspace does not count it.

**Cost.** Two entry types. Until the cluster version is 8, the index follows the old rule; the leader's checks of a land apply at once.

**Test.** `DraftTargetTest`, `RefsTest`.
