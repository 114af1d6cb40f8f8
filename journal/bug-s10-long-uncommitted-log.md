# S10. A leader whose log is far longer than its snapshot never commits

Found by an independent tester of the known issues of the core (a model). After failed snapshots and a full restart, followers answered every append
with `EBUSY`.

## Cause

SOFAJRaft frees an entry only after applying it. A new leader commits nothing until a majority has its whole log, which exceeded the followers' memory
limit.

## Fix

At the limit, a follower that has applied everything committed evicts its entries once all are synced (`MemoryLog`). One with a stalled apply still
rejects.

## Cost

Such entries are read from disk again.

## Test

`StalledReplicationTest.leaderCommitsAfterARestartWithALogAboveTheMemoryLimit`.
