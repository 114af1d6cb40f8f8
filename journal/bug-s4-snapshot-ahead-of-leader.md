# S4. A change of leader during a snapshot load stalls the follower

Found by an independent tester of power failures (a model). The follower stayed behind for good, and main stopped if it was needed for the quorum.

## Cause

The follower had loaded snapshot N, and the new leader offered its own, M < N. SOFAJRaft reported success, found no term for the compacted index M,
and rejected every append. The leader only lowers its next index after a rejection.

## Fix

`CoveredAppends` removes from each append the entries that the follower's snapshot has, since they are committed.

## Failed and rejected attempts

The unconditional rewrite would have made O5 worse: a store restored from a newer backup has a snapshot that was never committed, and would have
joined with another history. So the terms of the dropped entries must fit the snapshot's.

## Cost

None measured. The protocol is unchanged.

## Test

`StalledReplicationTest.followerWhoseSnapshotIsAheadOfTheNewLeadersCatchesUp` and `CoveredAppendsTest`.
