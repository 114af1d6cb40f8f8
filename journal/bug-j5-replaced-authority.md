# J5. The daemon keeps trusting a replaced authority

Found by an independent tester of jobs (a model). With the same modification time, a new `PITON_CA_FILE` had no effect.

## Cause

`ClientPool` keyed the trust by path and modification time.

## Fix

The key is the content, and the TLS context is built from those same bytes.

## Cost

One small read for each command.

## Test

`CallerContextTest.trustsTheCurrentContentOfTheCallersCaFile`.
