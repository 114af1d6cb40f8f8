# M3. A conflict in one file drops main's edit from another

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A stack conflicted in `notes`, renamed `api` and added a new `api`. The result lacked main's fix in the renamed file.

**Cause:** After the first conflict, the remaining drafts were merged as one change, in which `api` looks modified.

**Fix:** `StackMerge` always merges draft by draft. A file that conflicts becomes one of the `DeferredFiles`: it is left out of
the tree for the next draft, later drafts update only their side of its `TrackedFile`, and each merge plans it again. The top
draft's merge therefore has every conflict. A file that takes a deferred file's path is deferred too, so that one plan sees both.

**Rejected:** Keeping the record of a reused path in the combined change fixes neither a rename without a record, nor the removal
of a line that both sides wrote. Leaving the file in the tree with the draft's version does not work for a `file_directory`
conflict.

**Cost:** From the first conflict up, each draft below the top stages one more unlisted draft. No format changes.

**Tests:** `StackResolutionTest.conflictInAnotherFileDoesNotHideARename` and
`conflictInAnotherFileDoesNotHideTheRemovalOfACommonLine`. `MergeCase` no longer accepts the outcome of a combined merge.
