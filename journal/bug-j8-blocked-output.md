# J8. A JVM with blocked output runs for 60 s after SIGTERM

Found by an independent tester of jobs (a model). Its reader had stopped.

## Cause

An interrupt does not end a write to a `FileOutputStream`.

## Fix

`StandardOutput` uses an interruptible channel. A write that starts after the interrupt gets one second, so that a command which completes despite the
signal still prints its result.

## Cost

None.

## Test

`CallerContextTest.jvmWaitsForAFullPipeUntilItIsCancelled`.
