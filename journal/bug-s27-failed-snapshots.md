# S27. Failed snapshots are not reported

**Found by** an independent tester of the server (a model).

**How it showed.** A store that could not write snapshots stayed ready while its log grew, and `cluster status` listed no problem.

**Cause.** A failed save was only a warning in the log.

**Fix.** A save that fails because of damage stops the store. Any other failure is in `raft.snapshot_error` and `cluster status` until a
save succeeds. The log still grows meanwhile, up to the disk reserve: stopping would cost availability for a fault that loses nothing.

**Cost.** One status field.

**Test.** `SnapshotTest.reportsFailedSaveUntilOneSucceeds`.
