# review_leads-1, drafts-7, fdrafts-5. After a squash or an amendment reuses a path, a merge edits the wrong file

**Found by.** Independent testers of drafts and of earlier leads (models).

**How it showed.** A draft moved a file and added another at its path. The rebase or the cherry-pick put main's edit into the new file. So did a rebase over a squashed revert of a rename.

**Cause.** Such a changeset looks like a copy and an edit. It records `collision`, which only the side of `onto` read, and a squash of a revert did not record it.

**Fix.** In an applied changeset with `collision`, and in its inverse, a file that is both copied and modified merges as a deletion and an addition. Any other change to it is then a conflict. `Squash` knows that a revert's write at a copy source is another file.

**Missed at first.** An independent tester of the fix (a model) showed the same through the revert of such a squash, and without `copy_from`. A revert now keeps `collision`. On both sides of a merge, a modified file is also uncertain if the detector finds its old content in an added file, or its new content in a deleted one.

**Rejected.** Doubting every modified file of such a changeset, since a resolution records `collision` too. Recording which path was replaced, which would merge without a conflict. A lineage has a fixed encoding in caches of 0.7.0, and stored changesets would still lack the record.

**Cost.** A conflict where two separate drafts would merge. Squashes of reverts that 0.7.0 stored still lack the mark.

**Test.** `SquashedFactsTest`.
