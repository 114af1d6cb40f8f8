# M2. The lower draft of a resolved stack overwrites a line of main

**Found by:** An independent tester of the clients (a model).

**Symptom:** The resolution kept main's line. The rebased lower draft had its own line there, and landed alone.

**Cause:** A resolution was applied only in the last draft that changed the file. Lower drafts took their own side of each
conflict, which assumes that a stack lands whole.

**Fix:** `ResolvedStack` applies a resolution in the first draft in which its file conflicts. For text, `LowerTextMerge` merges
the lower draft with main's lines in each conflict, compares that with the resolution, and takes every hunk except those that
touch only a later draft's edit. Other content takes the resolution whole.

**Rejected:** Always taking main's lines loses the draft's line where the resolution kept it. Taking only the hunks that touch a
conflict loses a line of main that the resolution moved. Reverting the upper drafts from the resolution restores the base's line
where an upper draft also conflicts.

**Cost:** A later draft's edit that touches the conflict moves into the lower draft, as does all of a binary file or of an
`add_add`. A draft whose only edit the resolution discards is dropped; one assertion of `DraftRewriterTest` counted such a draft,
and now asserts that it is gone.

**Tests:** `StackResolutionTest.lowerDraftTakesTheResolutionOfItsConflict`, `lowerDraftKeepsALineOfMainThatTheResolutionMoved` and
`lowerDraftTakesTheResolutionOfABinaryFile`.
