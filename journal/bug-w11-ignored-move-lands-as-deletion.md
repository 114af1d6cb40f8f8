# W11. A tracked file that moves to an ignored path lands as a deletion

**Found by** an independent tester of the known issues of the clients (a model).

**Symptom.** Among 100 ignored files of the same name, the moved `deps.lock` was not found.

**Cause.** The search examined 64 candidates, and took the end of that budget for no move. It also never listed an ignored directory, and
skipped a file that was touched after its move.

**Fix.** Candidates are selected by name and size at any depth, hashed once, and paired by blob id with no limit. A tie, or an equal file
whose times show no rename, makes the deletion `unresolved`.

**Cost.** While a tracked file that matches `.gitignore` is deleted, each scan lists the ignored directories.

**Test.** `IgnoredMovesTest.ignoredFileIsFollowedAmongManyOfItsName`, `equalFileWhoseTimesShowNoRenameIsUncertain` and
`tieOfEqualFilesIsUncertain`.
