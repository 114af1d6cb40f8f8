# O3. `verify` calls an intact store damaged after a crash

Found by an independent tester of power failures (a model). A restarted store without a quorum had history records above its tip, and the command
advised replacing its data.

## Cause

History records are written ahead of the tip, and stay so until the log is replayed. The verifier assumed whole entries.

## Fix

The endpoint first tries a read of main, after which the replay is complete. Only if that fails are records above the tip accepted. Backups stay
strict.

## Cost

Without a quorum, a verification starts up to 3 s later.

## Test

`VerificationTest.acceptsHistoryAheadOfTheTipOnlyBeforeTheReplay`.
