# write_limits-3. A restarted follower never catches up under uploads

R12 has the same loop.

**Found by.** An independent tester of the stores' limits (a model).

**How it showed.** With 1.2 million blobs and uploads of 20 MiB/s, a follower downloaded a snapshot every 14 s, and was behind the leader's log after each.

**Cause.** Before each load, the follower looked up every upload and draft of its state in the snapshot, to keep any write that only it has.

**Fix.** A state that is exactly a peer's snapshot, loaded since the start, has no such write. For it, only main and the refs are compared, so a repeated download costs its new files.

**Rejected.** Postponing the leader's snapshots to keep its log: SOFAJRaft holds a follower's uncommitted entries in memory, under a limit that must exceed the log since the last snapshot.

**Open.** The leader still keeps only 128 to 290 MiB of log. A follower that cannot download the new files and open the database in the time of those writes repeats the download.

**Cost.** None measured.

**Test.** `StateComparisonTest.looksUpNoUploadOfAStateThatIsOnlyADownloadedSnapshot`.
