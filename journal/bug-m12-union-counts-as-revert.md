# M12. With `merge=union`, a landed draft counts as reverted

**Found by:** An independent tester of merges and history (a model).

**Symptom:** Main corrected a landed draft's line, and the upper draft's rebase added the old line again.

**Cause:** A draft counts as reverted if its inverse merges without an effect. The union of main's line with the inverse's
deletion is main's line, so a conflict had no effect either.

**Fix:** That merge ignores attributes. The warning of `piton land` about a reverted draft uses the same code.

**Cost:** None.

**Tests:** `LandedDraftsTest.unionDoesNotMakeAnEditedLineCountAsReverted`.
