# O2. A second restore reuses the epoch

Found by an independent tester of stalls (a model). The same deployment was restored twice. Tokens, cursors and caches stayed valid, while one
sequence named two changesets.

## Cause

An epoch counted as new if it differed from the backup's. The only record that it had run was in the data directory, which the operator removes.

## Fix

`UsedEpochs` records the epoch beside the node's keys before the restore's final rename, and rejects a recorded one. It also asks the configured
stores, and rejects the epoch if one of them has had an election.

One variant remains: no store of the epoch runs, and this machine has no record, because it was reinstalled or the epoch began without a restore. A
store cannot write the record itself, since its unit makes `/etc` read-only. A complete fix needs an id that the first leader commits and that caches,
tokens and cursors check, which is a new log entry and protocol. It has not been attempted.

## Cost

The node's directory must be writable during a restore. A restore that is killed between the record and the rename needs a new deployment. Stores that
do not respond delay a restore by up to 5 s.

## Test

`BackupTest.restoresChangesetsDraftsAndIdempotencyKeysUnderANewEpoch`.
