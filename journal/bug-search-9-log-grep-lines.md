# search-9. `log --grep` matches across lines

**Found by.** An independent tester of search and history (a model).

**How it showed.** `--grep '[^a-z ]The'` listed 131 changesets, and Git none.

**Cause.** `LogFilter` matched the whole message.

**Fix.** It matches each line.

**Cost.** None.

**Test.** `ChangedRefsTest.logMatchesAMessageLineByLine`.
