# D11. The rerun of a killed land lands a second changeset

Found by an independent tester of recorded histories (a model). The command was killed before its output, and the rerun landed later edits.

## Cause

The record was dropped when the workspace moved, before the result was printed.

## Fix

It stays until the id has reached standard output. In the daemon, the launcher acknowledges that. A failed output is exit code 5.

## Still open

A kill between dropping the record and the exit leaves the same workspace as a command that ended, so its rerun lands later edits. The id has then been
printed. No fix is possible, since these two cases have the same output, files, server state and next command:

| First `piton land -m wip` | Then, after an edit, `piton land -m wip` | Required result |
|---|---|---|
| Is killed just before its exit | Is a rerun | The first id; nothing lands |
| Exits 0 | Is a new command | The edit lands |

Only the first process's parent sees the difference. No process can write a file and exit in one step, and the daemon is not the parent. Keeping the
record, or refusing the repeated command, gives the second case the wrong result, which is D9.

A second process that learns the exit status, such as a tracer, would only move the interval. It records the status after the exit, and a kill of the
process group or the container ends it too. An absent status then follows both an exit with 0 and a kill.

The later edits need not land silently, though: the state names the last land's command, so the second run warns and names the first changeset.

Three testers (models) saw a second changeset under load and kills, and inferred this cause.
`known-bugs/drafts/land_killed_after_output_lands_later_edit.py` shows it.

## Cost

One more synced write of the state, and one local round trip, in each `piton land`.

## Test

`PendingLandTest.landStaysPendingUntilItsResultIsDelivered`.
