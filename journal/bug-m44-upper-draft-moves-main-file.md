# M44. After a lower draft's `add_add` conflict is resolved, an upper draft moves main's file

**Found by:** The fixer of the merge engine (a model), with a test of the recovery from M20.

**Symptom:** Main and a lower draft each added `new`. The resolution kept main's file there, and gave the draft's another name. The rebase of an upper draft that
renames `new` then succeeded, and renamed main's file.

**Cause:** The trace of a file that a lower draft added continued at the same path of that draft's rebase, whichever file was there.

**Fix:** If the rebase leaves that path unchanged, and adds a file with which the detector pairs the draft's, the trace continues at that file. The upper draft's edits
follow it, and its rename is a `rename_rename` conflict. If the resolution discarded the draft's file for an unrelated one of main, as a tester of the fix (a model) did,
its location is unknown, and the rename is a `rename_delete` conflict.

**Rejected:** Treating such a path as unknown whatever its content. A resolution that keeps main's similar file would make each upper edit of it conflict.

**Cost:** Three reads of trees for each landed lower draft that added a file which an upper one touches.

**Tests:** `StackResolutionTest.upperDraftFollowsTheFileThatTheResolutionOfALowerOneMoved` and `upperDraftDoesNotMoveTheFileThatReplacedThatOfALowerOne`.
