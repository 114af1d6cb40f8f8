# M20. Valid resolutions of a stack are rejected

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A 400 said that the resolved path would be both a file and a directory, which held only in the lower draft.

**Cause:** Lower drafts were matched with resolutions by path, so a file kept its intermediate path beside the resolved one.

**Fix:** A resolution belongs to a `TrackedFile`. A lower draft whose location for it conflicts takes the resolved path. While
another file is in the way, it stays at a free path of its own. If it has none, the request is a 400 that asks to rebase the lower
draft first.

**Rejected:** Leaving the file out of that draft would delete main's file if the draft landed alone.

**Cost:** None.

**Tests:** `StackResolutionTest.lowerDraftTakesTheResolvedPath`.
