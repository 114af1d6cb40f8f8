# D11. The rerun of a killed land lands a second changeset

Found by an independent tester of recorded histories (a model). The command was killed before its output, and the rerun landed later edits.

## Cause

The record was dropped when the workspace moved, before the result was printed.

## Fix

It stays until the id has reached standard output. In the daemon, the launcher acknowledges that. A failed output is exit code 5.

## Cost

One more synced write of the state, and one local round trip, in each `piton land`.

## Test

`PendingLandTest.landStaysPendingUntilItsResultIsDelivered`.
