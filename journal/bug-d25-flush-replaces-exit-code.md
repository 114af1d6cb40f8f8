# D25. A land without the daemon exits 1 after it landed

Found by an independent tester of the merge and draft fixes (a model). With standard output on `/dev/full`, the fix of D11 gave exit code 5 only in
the daemon.

## Cause

The final flush failed again, and its exception replaced that of the command.

## Fix

The command's own failure decides the exit code.

## Cost

None.

## Test

`CallerFidelityTest.landWhoseOutputFailsIsNoRejection`.
