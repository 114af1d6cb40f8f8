# S27. Failed snapshots are not reported

**Found by** an independent tester of the server (a model).

**How it showed.** A store that could not write snapshots stayed ready while its log grew, and `cluster status` listed no problem.

**Cause.** A failed save was only a warning in the log.

**Fix.** A save that fails because of damage stops the store. Any other failure is in `raft.snapshot_error` and `cluster status` until a
save succeeds.

Release 0.3.0 stopped there, so the log still grew until the disk was full. Now a leader whose save fails hands over. From 512 MiB since its snapshot it
rejects writes, and from 640 MiB a follower rejects entries. The follower's limit is higher so that stores that all fail can still match their logs,
elect a leader and serve reads. Stopping the store was rejected: it would end reads too, and the retry that lets it resume.

**Cost.** One status field. If a majority cannot save snapshots, writes stop at these limits instead of at a full disk.

**Test.** `SnapshotTest.reportsFailedSaveUntilOneSucceeds` and `replicaThatCannotSaveBoundsItsLogAndResumes`, `FullLogTest` and `HandoverReasonTest`.
