# W1. `commit --resolved PATH` resolves every other conflict too

**Found by** an independent tester of workspaces (a model).

**Symptom.** After a conflicting rebase, resolving one path sent the preview's version of every other conflict as its resolution. A binary
conflict has no markers, so main's edit was overwritten.

**Cause.** `Rebases.finishRebase` never read the request's paths.

**Fix.** It exits 3 and names the omitted paths unless the selection covers every conflict and the new path of each moved one. Recording
partial progress was rejected: the server resolves a rebase whole, so no draft could hold it.

**Cost.** None.

**Test.** `UnresolvedMarksTest.resolvingSomePathsDoesNotFinishARebase`.
