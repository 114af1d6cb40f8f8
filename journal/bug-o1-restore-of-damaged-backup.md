# O1. `restore` accepts a damaged backup

Found by an independent tester of the operator's tools (a model). A first backup of a damaged store was restored with exit code 0, and every restored
store then stopped.

## Cause

The restore compared only SHA-256 values, which the store had computed from files that were already damaged.

## Fix

It checks every record first, as `backup --verify` does.

## Cost

A restore takes one verification longer.

## Test

`DamagedBackupTest`.
