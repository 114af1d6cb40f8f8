# drafts-6. A rebase skips a required path that landed with a lower draft

**Found by.** An independent tester of drafts (a model).

**How it showed.** A queue rebased and landed a draft whose `require_unchanged` path an amendment or a squash of its lower draft had changed.

**Cause.** The check skipped every land of the stack's own changes.

**Fix.** It skips only a land of a version that the stack has seen. In any other, it skips only files that equal the draft's.

**Cost.** One lookup for each required file of such a land. Not measured.

**Test.** `SquashedFactsTest`.
