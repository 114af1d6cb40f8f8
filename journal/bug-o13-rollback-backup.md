# O13. The first backup after an upgrade deletes the one that a rollback needs

Found by an independent tester of the project's records (a model). The periodic backup exited 0, and 0.1.0 could not restore the result.

## Cause

A backup has one generation, and nothing compared the database versions.

## Fix

`CheckpointVersion` reads both versions without a migration. If the new one is higher, the previous backup is first linked into a subdirectory, as a
complete backup.

## Failed and rejected attempts

Rejecting the directory would stop every periodic backup after an upgrade.

## Cost

The older files stay until the operator deletes them. The `backup` command of 0.1.0 still replaces its generation, so the changelog says to copy it.

## Test

`StoredFormatTest.firstBackupAfterAMigrationKeepsTheOlderOne`.
