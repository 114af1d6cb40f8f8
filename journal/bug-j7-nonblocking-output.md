# J7. A JVM fails on a nonblocking standard output

Found by an independent tester of jobs (a model). `cat` exited 1 when the pipe was full.

## Cause

`FileOutputStream` throws on `EAGAIN`.

## Fix

`StandardOutput` writes through a channel, and retries after a millisecond.

## Cost

None measured.

## Test

`CallerContextTest.jvmWaitsForAFullPipeUntilItIsCancelled`.
