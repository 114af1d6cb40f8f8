# M20. Valid resolutions of a stack are rejected

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A 400 said that the resolved path would be both a file and a directory, which held only in the lower draft.

**Cause:** Lower drafts were matched with resolutions by path, so a file kept its intermediate path beside the resolved one.

**Fix:** A resolution belongs to a `TrackedFile`. A lower draft whose location for it conflicts takes the resolved path. While
another file is in the way, it stays at a free path of its own. If it has none, the conflicting files in
its way take their resolutions in that draft too. If a file that merged is in its way as well, every conflicting file stays at its path
in `onto` for that draft, and a later one moves it. That case, 3 of 120,000 random stacks on 11 paths, was at first a 400.

**No fix exists** if the lower draft has files that merged at main's path of the file, at the resolved one, and at each that the stack gave it.
Any tree for that draft would drop a file, invent a path, or take over a later draft's edit of a file without a conflict. The 400 asks to rebase
that draft first, where its author chooses the path.

In `known-bugs/known_core/lower_draft_without_free_path_is_rejected.py`, the file is known by three paths: `f`, `tools` and `notes`. The rebased lower draft must
keep its new `f`, main's `tools/run` and the untouched `notes`, since it can land alone. It must also keep the file, which has an edit of main. Four
files need a fourth path, and neither side nor the request names one. Joining the two drafts would lose one's author and message.

The 400 names the draft. Since [M41](bug-m41-lower-draft-duplicates-moved-file.md) it also covers a file that only the stack has, and a conflict of content that only
a blocked resolution of two files decides. `StackRebasePropertyTest.checkRefusal` requires one of these causes of each refusal.

**Rejected:** A generated name, as Git's `tools~draft`, would reach main if the draft landed alone. Leaving the file out of that draft would delete main's file if the draft landed alone. Trying the file's paths of later drafts
fixed only one of the three stacks.

**Cost:** None.

**Tests:** `StackResolutionTest.lowerDraftTakesTheResolvedPath` and `lowerDraftWithoutAnyPathForAFileIsResolvedSeparately`, and
`StackRebasePropertyTest.fileStaysAtItsPathUntilTheResolvedOneIsFree`.
