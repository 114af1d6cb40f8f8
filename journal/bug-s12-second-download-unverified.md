# S12. A second snapshot download links a damaged file

**Found by** an independent tester of the known issues (a model).

**How it showed.** A follower published a snapshot with a file that had been damaged since its previous download.

**Cause.** Downloaded files counted as just verified until the next local snapshot, however long that took.

**Fix.** They count only if no entry was delivered since, and the next download starts within a minute of the load. Removing the shortcut
was rejected: reading a large database can outlast the leader's log, again and again.

**Cost.** A later download reads every file that it links.

**Test.** `SnapshotTest.secondDownloadReplacesFileThatWasDamagedSinceTheFirst`.
