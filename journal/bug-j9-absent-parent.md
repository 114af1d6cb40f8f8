# J9. A checkout through an absent parent throws in a JVM

Found by an independent tester of jobs (a model). `checkout build/../out` threw if `build` was absent, and worked through a host.

## Cause

`Files.createDirectories` normalizes the absent part of a path, and created nothing.

## Fix

Each component is created in turn, as in the launcher.

## Cost

None.

## Test

`CallerContextTest.jvmCreatesEachComponentOfAnAbsentParent`.
