# M46. The rerun of a resolution is refused if it moves the file to a path that the draft frees

**Found by:** An independent tester of drafts and merges (a model).

**Symptom:** `commit --resolved` lost its response, and each unchanged rerun exited 3: the draft "was superseded by a draft with other content", its own first result.

**Cause:** The comparison of a draft with its successor ignored only the paths that conflict. The first result had a file at a path that the draft deletes.

**Fix:** A path that a draft deletes, and that the request resolves, counts as reviewed for that draft.

**Cost:** None.

**Test:** `StackResolutionTest.resolutionAtAPathThatTheStackFreesCanBeRepeated`.
