# D46. The rerun of a resolution that moves a file to a freed path is refused

**Found by** an independent tester of drafts (a model).

**How it showed.** A draft edited one file and deleted another, and its resolution moved the first to the second's path. After a lost response, every rerun exited 3.

**Cause.** The check of M39 compared the first resolution with the draft at every path without a conflict, and took the moved file for other content.

**Fix.** Where a resolution may be replaced, the comparison also ignores each recorded move of a conflicting file.

**Cost.** None.

**Test.** `ResolvedDraftTest.authorMayReplaceAResolutionAtAPathThatTheDraftFrees`.
