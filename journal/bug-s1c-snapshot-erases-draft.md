# S1c. A snapshot erases a draft or an upload that only one store has

**Found by** an independent tester of the fixes (a model), as a lead. A module test then reproduced it.

**How it showed.** A store accepted a snapshot that had its tip, but lacked an acknowledged draft, abandonment or upload, as S1 can cause.

**Cause.** The check of S1b covered only the tip.

**Fix.** `StateComparison` covers all four, and `raft.snapshot_error` reports a refusal. A store also saves a snapshot when it finds that a peer
differs, so that a crash cannot leave the differing write in its log alone.

Two cases remained in 0.4.0, both only for stores that a release before 0.3.0 has made differ. After a collection, a missing upload looks like a collected
one. Judging by its age was rejected, since a wrong clock would then keep a healthy store from catching up. And an entry that the store has not
applied looks like one that was never committed, which Raft must drop.

**Cost.** Each install reads the follower's draft rows and upload records, and looks each up in the snapshot. A store with an extra draft or upload is no
longer repaired by a snapshot; an operator decides.

**Test.** `StateComparisonTest.rejectsCopyThatLacksAnAcknowledgedWrite`, which also replaces the test of S1b, and `DivergenceTest`.

## The two remaining cases

**How they showed.** A store was killed with an acknowledged land in its log alone, and returned to peers of another history that had compacted their logs. With
0.4.0 it became ready, and no file of its data directory had the land. A module test showed the same for an upload after a collection.

**Fix.** Neither case can refuse the snapshot, since a healthy store has both too. So `WriteRetention` first saves what the snapshot lacks in
`database/retained/`: each unapplied entry whose objects, abandonment or listed drafts are missing, and the content of each missing upload. An upload that has
expired by the local clock and by the time of the snapshot's tip is left out, unless a saved entry may refer to it. A wrong clock can only keep more.

Keeping whole log segments was rejected: every snapshot after a crash would leave up to 290 MiB.

**Cost.** An install reads the unapplied log, and the upload records a second time. A healthy store keeps the entries that were rejected or never committed
when it stopped, until an operator deletes them.

**Test.** `StateComparisonTest.retainsOnlyTheUnappliedEntryThatTheSnapshotLacks` and `retainsAnUploadThatASnapshotLacksAfterACollection`, and
`WitnessTest.snapshotKeepsAWriteThatOnlyTheReplacedLogHas`.
