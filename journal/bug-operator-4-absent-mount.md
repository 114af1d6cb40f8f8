# operator-4. After the bucket's mount was absent, the bucket has a gap and the lag reads 0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A `file://` bucket named a mount point, which was unmounted for 10 s. The leader wrote to the bare directory, and afterwards continued in the real one. A restore ended 30 lands early.

**Cause.** The leader checked only that the history's name exists.

**Fix.** Every 5 s it also lists its checkpoint, its policy and the segments since the last check, and uploads what is missing from its log. That covers a failover to a lagging replica too.
A store records in `bucket-mount` that the directory has been a mount point, and refuses it while it is none.

**Cost.** Four more listings in 5 s, and two `stat` calls for each request to a directory. A bind mount within one file system is not recognized, and has only the first defense.

**Test.** `ArchiveFaultTest.leaderFillsTheGapOfAnAbsentMount` and `MountGuardTest`.
