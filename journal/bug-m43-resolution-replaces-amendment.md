# M43. The resolution of an older draft replaces an amendment

**Found by:** An independent tester of the fix for M39 (a model).

**Symptom:** A bot resolved a draft that its author had meanwhile amended with a further file. The result superseded the amendment and landed, and
the author's next rebase deleted that file.

**Cause:** Once any file conflicted, the comparison with the open draft accepted all of that draft's further files, which a resolution may add. It also
skipped each conflicting file, although the conflict shows only the old draft's version.

**Fix:** Both exemptions hold only for the change's author, and for a subject that made all of the change's later edits. A first version
counted a queue's clean rebase as an edit, which failed the rerun of a reviewer's resolution.

**Cost:** Three more reads of the index, and merges of the later drafts, if another subject's rebase conflicts in a draft that is not open. The 409 names the draft to rebase.

**Tests:** `ResolvedDraftTest.resolutionOfAnOlderVersionDoesNotReplaceAnAmendment` and `subjectMayReplaceItsOwnResolution`.
