# search-2. While main moves, `diff main~2 main~1` is empty or wrong

**Found by.** An independent tester of search and history (a model).

**How it showed.** Beside one writer, 24 of 150 such diffs were empty, and 17 of 25 runs of `log main~3..main~1` lacked a changeset. Each exited 0.

**Cause.** Five callers substituted the resolved `to` into `from`, which helps only if `to` is the tip itself. Otherwise each end read main.

**Fix.** `RevisionPair.pinSharedTip` reads a tip that both ends share once, for main and for a branch. The queries, the endpoint, `diff`, ranges and MCP use it, and `substituteId` is gone. A summary and its patch now pin both ends.

**Cost.** Outside a host, a listing of such a diff makes one more request. Not measured.

**Test.** `RepositoryQueriesTest.diffReadsAMovingTipOnce`.
