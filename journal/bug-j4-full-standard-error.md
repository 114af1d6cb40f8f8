# J4. A JVM exits 1 after a successful land if standard error is full

Found by an independent tester of jobs (a model). The launcher exited 0 in the same case.

## Cause

A warning is written after the work is done, and the failed write threw.

## Fix

A JVM's standard error ignores failed writes.

## Cost

None.

## Test

`CallerContextTest.jvmIgnoresAFullStandardError`.
