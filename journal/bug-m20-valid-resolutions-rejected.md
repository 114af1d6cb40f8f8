# M20. Valid resolutions of a stack are rejected

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A 400 said that the resolved path would be both a file and a directory, which held only in the lower draft.

**Cause:** Lower drafts were matched with resolutions by path, so a file kept its intermediate path beside the resolved one.

**Fix:** A resolution belongs to a `TrackedFile`. A lower draft whose location for it conflicts takes the resolved path. While
another file is in the way, it stays at a free path of its own. If it has none, the conflicting files in
its way take their resolutions in that draft too. If a file that merged is in its way as well, the request is still a 400, which asks
to rebase the lower draft first: 1 of 30,000 random stacks on 11 paths.

**Rejected:** Leaving the file out of that draft would delete main's file if the draft landed alone.

**Cost:** None.

**Tests:** `StackResolutionTest.lowerDraftTakesTheResolvedPath`.
