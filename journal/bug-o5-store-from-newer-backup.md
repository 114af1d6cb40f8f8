# O5. A store that is restored from a newer backup serves another history

Found by an independent tester of stalls (a model). It stayed `RECOVERING` without a reason, and resolved sequences to changesets that main did not
have.

## Cause

A store trusted every sequence that it had applied, even before its gate opened. A restore declares any backup committed.

## Fix

Until it has recovered once, a store answers 503 to everything that depends on main's order, and names no `last_known`. Reads by id continue. An
append that contradicts its snapshot stops it, with the cause, and it keeps its data.

## Cost

A store that restarts during an outage serves no log or sequence until the outage ends.

## Test

`StalledReplicationTest.replicaThatWasRestoredFromANewerBackupStops`, and `MissedStoreChangeTest` for the reads.
