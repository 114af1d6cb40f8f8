# O2. A second restore reuses the epoch

Found by an independent tester of stalls (a model). The same deployment was restored twice. Tokens, cursors and caches stayed valid, while one
sequence named two changesets.

## Cause

An epoch counted as new if it differed from the backup's. The only record that it had run was in the data directory, which the operator removes.

## Fix

`UsedEpochs` records the epoch beside the node's keys before the restore's final rename, and rejects a recorded one. It also asks the configured
stores, and rejects the epoch if one of them has had an election.

That left one variant: no store of the epoch runs, and this machine has no record, because it was reinstalled or the epoch began without a restore. Its
input equals that of a correct restore, so it cannot be rejected. It is now made correct instead, with the history id of [S23](bug-s23-empty-store-new-history.md):

- The first leader after a restore commits a random id with its time. The store is not ready before that.
- `Piton-Epoch` is a hash of the configured epoch and that id, so every restore has its own.
- A cache that meets a later restore deletes its state and opens a new backend behind the same listeners.

Tokens stay valid in this variant, since the keys are the same; a token states nothing about a history. A cursor pins a changeset id, so it continues
correctly or gets a 404.

A tester of the fix (a model) showed that a store in `raft.lost_stores` kept the release gate closed, so the restore got no id. After a restore the gate now ignores
voters that have not responded (`HistoryIdTest`).

Rejected: refusing the second history, as for S23, since a restore that exits 0 must give a working cluster. Following any new id would let a cache
alternate between old stores that still run and the restored ones. A first version reopened the whole server, and the script's request lost its connection.

## Still open: a restore with a store of an earlier release

A store of 0.3.0 or earlier cannot apply the entry with the id, and responds with the configured epoch. If such a cluster is restored twice into one deployment, against
the documented steps and on machines without the record, its files and responses equal those of a correct restore. A newer store cannot change what the earlier one
serves. It could only keep the cluster from starting, or as a majority stop that store, and so fail every correct restore in the middle of an upgrade. Nor can `restore`
choose the epoch: it runs on each store's machine with only the backup and the node's files, which are equal in both restores, and the stores must agree.
`known-bugs/operations/restore_with_earlier_release_reuses_epoch.py` shows it, given such a release.

For the same reason a cache of 0.3.0 below restored stores reports the configured epoch. A client that takes the epoch from it gets a 503 from a newer cache, and the reverse.

## Cost

The node's directory must be writable during a restore. A restore that is killed between the record and the rename needs a new deployment. Stores that
do not respond delay a restore by up to 5 s. In a restored cluster `Piton-Epoch` differs from `epoch` in node.toml. If the stores' clocks at the
second restore are before the first, caches reject the stores until they are emptied.

## Test

`BackupTest.restoresChangesetsDraftsAndIdempotencyKeysUnderANewEpoch`, `HistoryIdentityTest.everyRestoreHasItsOwnEpochAndEmptiesTheCaches`.
