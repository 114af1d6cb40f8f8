# storage-3 and other faults of the bucket's upkeep

**Found by** independent testers of the stores' data, of the assumptions about S3 and of the stores (models).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| storage-3, assumptions-8 | A new leader reported a lag of 1 s, while a restore lacked 20 s | A follower counted as current | The lag is infinite until this leadership has caught up | `ArchiveFaultTest.newLeaderReportsNoBoundUntilItHasCaughtUp` |
| storage-4 | A compaction in a short outage made sequences unrestorable | Its snapshots dropped the log | The log keeps 128 MiB after the archived index, which followers read from the bucket's `head`, unless the disk is critically low | `SegmentedLogTest.compactionKeepsAFewSegmentsOfRetainedEntries` |
| assumptions-4 | One stalled HTTPS upload stopped the backup | The timeout's close waited for the blocked writer | The upload runs on a virtual thread, whose interrupt closes the socket | `StalledUploadTest` |
| assumptions-7 | Each failed checkpoint left a copy of the database | An attempt forgot its uploads | It remembers them | `ArchiveFaultTest.failedCheckpointKeepsItsUploads` |
| store_leads-10 | A full bucket was never pruned | A write preceded pruning | Pruning also runs after a failed write, and an uploader opens without one | `ArchiveFaultTest.fullBucketIsPruned` |

**Rejected.** A finite lag for a new leader. A follower's own applied index can be stale, and an only store would have to record the time on disk. Postponing a compaction's snapshot until the bucket returns would make it depend on the bucket.

**Cost.** The gauge is `+Inf` for a moment after each election; its alert waits a minute. A follower behind the bucket's head reads it every 2 s. A compaction may leave up to 128 MiB more log until the next snapshot.
