# M28. A revert onto an older draft undoes only a part of the changeset

**Found by:** An independent tester of the clients (a model).

**Symptom:** In a workspace whose draft was older than a changeset, `revert`, `rebase` and `land` succeeded, and main kept one of
that changeset's edits.

**Cause:** Files that lacked the change already equalled the revert's result, so they dropped out of the draft.

**Fix:** A revert is a 400 unless `onto` has the changeset, or a draft or land of the same change.

**Cost:** Such a workspace must rebase first.

**Tests:** `LandedDraftsTest.revertRequiresAnOntoThatHasTheChangeset`.
