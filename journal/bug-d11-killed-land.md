# D11. The rerun of a killed land lands a second changeset

Found by an independent tester of recorded histories (a model). The command was killed before its output, and the rerun landed later edits.

## Cause

The record was dropped when the workspace moved, before the result was printed.

## Fix

It stays until the id has reached standard output. In the daemon, the launcher acknowledges that. A failed output is exit code 5.

## Still open

A kill between dropping the record and the exit leaves the same workspace as a command that ended, so its rerun lands later edits. The id has then been
printed. No process can write a file and exit in one step. Keeping the record would make the next land with the same message a rerun, which is D9.

Three testers (models) saw a second changeset under load and kills, and inferred this cause.
`known-bugs/drafts/land_killed_after_output_lands_later_edit.py` shows it.

## Cost

One more synced write of the state, and one local round trip, in each `piton land`.

## Test

`PendingLandTest.landStaysPendingUntilItsResultIsDelivered`.
