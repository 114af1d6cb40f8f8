# N6. `log --name-status` ends a host

**Found by.** An independent tester of the limits (a model).

**How it showed.** One hosted `log --name-status` of a changeset with 500,000 files ended the host.

**Cause.** It collected every page of files, and then built one string.

**Fix.** Each page of files is read under the memory budget, printed and dropped, as text and as JSON.

**Cost.** None.

**Test.** `HostedMemoryTest.logListsEveryFileOfLargeChangeset`.
