# D9. `piton land` exits 0 for a change that has not landed

Found by an independent tester of workspaces (a model). With the previous land's message and a mistyped or ignored path, it printed the previous id.

## Cause

A rerun was recognized by its message alone.

## Fix

The workspace records a digest of the message, author, paths and guards. Any other command first settles a pending land, and then has its own result.

## Cost

A state with a pending land has version 2, which 0.2.0 cannot read. Other states keep version 1, since a host writes them for older clients.

## Test

`PendingLandTest`: `sameMessageWithOtherPathsIsNoRerun` and `otherCommandSettlesThePendingLandAndReportsItsOwnResult`.
