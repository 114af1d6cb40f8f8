# adoption-15. After a restore, the queue lands a reverted change again

**Found by.** An independent tester who followed the guides (a model).

**How it showed.** A draft that was open in the backup stayed open when the mirror's import brought back its land and its revert.

**Cause.** An exported commit does not name its draft.

**Fix.** Before it lands an exported commit, the import drops each open draft with its author, its message and one of its files, and counts those. The proposer can restore one with `--as-author`.

**Rejected.** A trailer with the draft, which would change commit ids.

**Cost.** A squash has another message and an abandon has no commit, so the manual still has the operator review the open drafts.

**Test.** `ImportAfterRestoreTest`.
