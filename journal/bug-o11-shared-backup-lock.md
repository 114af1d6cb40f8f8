# O11. Backup generations made by `cp -al` share one lock

Found by an independent tester of the operator's tools (a model). Verifying an old generation made the periodic backup fail.

## Cause

A lock belongs to the inode, which hard links share.

## Fix

Each directory locks the one byte at the offset of its inode number. An earlier release locks the whole file, and is still excluded.

## Cost

None.

## Test

`BackupTest.locksEachGenerationSeparatelyAndReplacesALostLockFile`.
