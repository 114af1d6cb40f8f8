# J6. The daemon cannot read `PITON_CA_FILE` from a descriptor

Found by an independent tester of jobs (a model). With `/dev/fd/63`, the daemon opened its own descriptor.

## Cause

The launcher looked for such paths only in the arguments.

## Fix

It checks that variable too, and starts a JVM.

## Cost

None.

## Test

`CallerContextTest.trustsTheCurrentContentOfTheCallersCaFile`.
