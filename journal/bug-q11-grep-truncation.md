# Q11. Grep truncates lines of supplementary characters early

**Found by.** An independent tester of leads on nodes (a model).

**How it showed.** A line of 2,049 emoji was truncated.

**Cause.** The limit of 4,096 characters counted UTF-16 units.

**Fix.** It counts code points.

**Cost.** None.

**Test.** `GrepTest.truncatesByCharacters`.
