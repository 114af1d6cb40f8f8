# W18. `update --merge` fails on its own staging directory

**Found by** an independent tester of workspaces (a model).

**Symptom.** The user moved `util.py` to `util/core.py`, and main edited it and added the file `util`. Every run exited 1.

**Cause.** `UpdatePlan` compared a planned file only with the disk, and not with the other planned files.

**Fix.** An incoming file above or below a merged one is given up, and both paths are conflicts. The merged file stays, since it holds both
edits.

**Cost.** None.

**Test.** `UnresolvedMarksTest.mergedFileConflictsWithAnIncomingOneAboveOrBelowIt`.
