# D44. The merge queue takes a rebase onto an earlier base for a request to land again

**Found by** an independent tester of drafts (a model).

**How it showed.** A draft landed, and its author rebased it onto a base before that land. After its revert, the author committed another file on it, and the queue landed both.
The rebase of a second queue had the same effect. And if another worker landed a lower draft just after the rebase of its stack, the queue reported `reverted` and left the stack open.

**Cause.** The queue counted every draft of another subject that was newer than the land, and every land as one that was reverted.

**Fix.** It considers only lands in the stack's base, and counts only the author's drafts whose base contains the land. That also excludes drop markers, so it no longer reads their message.

**Cost.** Two more commands for each such draft of a change that has landed.

**Tests.** `ReviewTest.queueAppliesARevertedChangeAgainOnlyForItsAuthor` and `queueDoesNotTakeALandAfterItsRebaseForARevertedOne`.
