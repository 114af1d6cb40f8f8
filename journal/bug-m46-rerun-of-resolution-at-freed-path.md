# M46. The rerun of a resolution is refused if it moves the file to a path that the draft frees

**Found by:** An independent tester of drafts and merges (a model).

**Symptom:** `commit --resolved` lost its response, and each unchanged rerun exited 3: the draft "was superseded by a draft with other content", its own first result.

**Cause:** The comparison of a draft with its successor ignored only the paths that conflict. The first result had a file at a path that the draft deletes.

**Fix:** A path that a draft deletes, and that the request resolves, counts as reviewed for that draft. So does a file that merged in a lower draft, if a shared
resolution ([M41](bug-m41-lower-draft-duplicates-moved-file.md)) takes it over there. A tester of that fix (a model) showed the same refusal for it. Repeating
each resolution of the property test then failed for 13 of 20,000 seeds, so a successor that has the very edits of the new draft is never other content.

**Cost:** None.

**Tests:** `StackResolutionTest.resolutionAtAPathThatTheStackFreesCanBeRepeated` and `resolutionThatJoinsAFileOfALowerDraftCanBeCorrected`, and
`StackRebasePropertyTest`, which repeats each resolution.
