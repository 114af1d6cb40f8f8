# public_reports-6. A mount's constant modification time runs stale bytecode

**Found by.** An independent tester who tried what users report of similar tools (a model).

**How it showed.** Two jobs mounted consecutive changesets at one path, with a shared Python cache. The second ran the first one's code.

**Cause.** Every version of every file had the time 2020-01-01, and the edit kept the size.

**Fix.** The time is a hash of the content, as a second from 1981 to 2019.

**Rejected.** The time of the changeset that last changed the file needs its history, and would stop jobs from sharing an inode.

**Cost.** Unchanged files no longer have equal times, so `make` may rebuild a tracked file that is generated from another.

**Test.** `MountTest.versionsOfAFileHaveDifferentTimesInThePast`.
