# M4. A stack's rebase removes every edit of a file from the lower draft

**Found by:** An independent tester of the clients (a model).

**Symptom:** The lower draft conflicted in one line, which the upper draft restored. The rebase was a 200, and the lower draft had
lost its other edits of that file.

**Cause:** The combined merge had no conflict, so the lower draft was given main's version of the whole file.

**Fix:** `DeferredFiles.reportConflicts` reports every file that conflicts in any draft. Its `merged` is then the clean result,
and the lower draft is derived from the resolution as in M2.

**Rejected:** Deriving the lower draft without a 409 would silently drop its conflicting line.

**Cost:** Such a stack needs a resolution, as it does in Git.

**Tests:** `StackResolutionTest.reportsConflictsThatAnUpperDraftUndoes`, for an edit, an addition and a deletion.
