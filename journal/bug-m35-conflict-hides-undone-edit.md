# M35. In a file that conflicts, an upper draft's edit is dropped

**Found by:** An independent tester of the fixes for merges (a model), as a lead.

**Symptom:** Main and a lower draft wrote the same line, and conflicted in another. The upper draft removed the common line, but `merged`
kept it, outside any marker. A mode or a rename that both sides had made, and that an upper draft undid, stayed in the same way.

**Cause:** From its first conflict up, a file was merged from one fixed base. Against that base, an edit and its removal cancel out.

**Fix:** Before a draft changes such a file, `DeferredFiles.applyCommonChanges` adds the lines, the mode and the path on which both sides
agree to its base. Each lower draft keeps its own base, from which `LowerVersions` derives it.

**Rejected:** Applying every hunk that merged would also change `ours`, which must show main's version. Deriving the lower drafts from the
top's base removes main's line from a draft below the one that wrote it too.

**Cost:** Two more diffs and one upload for each draft that changes a file after its conflict. The `base` of that conflict can be a blob that
no changeset has.

**Tests:** `StackResolutionTest.conflictDoesNotHide*`. `StackRebasePropertyTest` now checks each line without a conflict in a file that
conflicts. Its first 10,000 seeds had no such case, so it also runs stacks that only edit lines.
