# D21. A workspace stays blocked if the update after its land always fails

Found by an independent tester of the leads about clients (a model). Main had added over a million files. Each `land` said "run piton land again", and
`commit` failed.

## Cause

The record was dropped only by a successful update.

## Fix

After a 413 or a 404 of the update, the record is dropped, and the warning says that the workspace stays at its base.

## Failed and rejected attempts

Dropping the record alone passed the script, but a rerun then said "nothing landed". The state now remembers the command, so that its conflict is searched on main as for D14.

## Cost

None.

## Test

`PendingLandTest.landIsSettledEvenIfTheWorkspaceCannotMoveToIt`.
