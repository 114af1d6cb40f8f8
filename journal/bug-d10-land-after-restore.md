# D10. After a restore, a repeated land prints a lost changeset

Found by an independent tester of the operator's tools (a model). It exited 0 with an id that main did not have.

## Cause

The result came from the workspace's state, without a request.

## Fix

The base's sequence must still resolve to its id on main. Otherwise the command exits 1, or 5 if main cannot be read.

## Cost

Two reads in a repeated land.

## Test

`PendingLandTest.rerunDoesNotReportAChangesetThatMainHasLost`.
