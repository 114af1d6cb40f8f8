# O12. A lost `backup.lock` blocks its directory

Found by an independent tester of the operator's tools (a model). Without that empty file, `backup`, `backup --verify` and `restore` all rejected the
directory.

## Cause

It was the only mark of a backup, and was not synced.

## Fix

It is synced before any other file is created. A directory that holds only a backup's own names gets a new one.

## Cost

Two syncs in a first backup.

## Test

`BackupTest.locksEachGenerationSeparatelyAndReplacesALostLockFile`.
