# drafts-8, drafts-12. A rebase misses a revert, or the revert of one

**Found by.** An independent tester of drafts (a model).

**How it showed.** A rebase dropped a draft that main had reverted, or applied one again that main had restored and then deleted a file of.

**Cause.** A squash does not record its drafts' `reverts`. The search followed only recorded renames, and knew a revert only by its landed draft.

**Fix.** `Reverts` reads a squash's records from its drafts, which also covers stored squashes. It follows renames that it detects within a changeset, and knows every draft of a revert. A squash that restores and deletes a file does not list it, so the draft index finds that one.

**Rejected.** An index of reverts by id, which needs a new entry type for every land and misses stored history. A revert that followed a move made in two changesets is therefore still missed, unless it touches another file of the draft.

**Cost.** The rebase of a reverted draft makes one query of the draft index. Not measured.

**Test.** `SquashedFactsTest`.
