# assumptions-2, assumptions-3, store_leads-13, R14, R47. An unreadable object of the bucket is never repaired or reported

**Found by** independent testers of the assumptions about S3 and of the stores (models). R14 and R47 were in the journal.

**How it showed.** MinIO answers 503 for an object that its own checksums reject. After one flipped byte in a segment the bucket was unrestorable, with a lag below 0.2 s (assumptions-2).
The same damage in an evicted pack raised no alert (assumptions-3). `verify --full` passed without reading evicted packs (store_leads-13, R14). Nothing read the log before the last checkpoint, or repaired an evicted pack (R47).

**Cause.** The code knew three results of a read: the right bytes, other bytes and "absent". Every other failure was a short outage, and the pass began again at the same object.

**Fix.** A key that keeps failing while another is readable is damaged: after 5 s for a store, and 20 s for a restore. `RetryingBucket` decides that, and `VerifiedReads` gives all three kinds of damage one exception,
so the scrubs, the restore, eviction and a new leader treat them alike.

- The leader uploads a damaged or missing segment again from its log, and a checkpoint only if the log has dropped it. Until then the lag is infinite.
- `OldLogScrubber` reads the older log once a week. What it cannot repair is `piton_bucket_damaged_segments`.
- A store that finds an evicted pack damaged asks the others, and one that still has the file uploads it.
- `verify --full` reads the evicted packs, and exits 4 if the bucket is unreachable. A store's own request for a verification skips them, so that a recovery does not depend on the bucket.

**Not covered.** The files of older checkpoints are read only before pruning, or by a restore, which then uses an earlier one. A peer whose packs have other boundaries cannot repair an evicted pack.

**Cost.** One read of every segment a week, and `verify --full` downloads all evicted content. Neither was measured.

**Test.** `ArchiveFaultTest`: `leaderRepairsAnUnreadableObject`, `restoreReplacesAnUnreadableCheckpointWithTheLog` and `scrubReportsDamageInTheOlderLog`. `EvictionTest.evictedPackIsReportedAndRepairedByAStoreThatStillHasIt`.
