# G12. An import does not retry its first reads

Found by an independent tester of the connectors (a model). An import that started during a failover exited 4 at once.

## Cause

The reads of main and of its history were outside `Retries`. So were four reads of the export, and its copy of a large file.

## Fix

Each request is retried by itself. The copy of a large file continues after the bytes that it has written.

## Cost

None.

## Test

`TransferFaultsTest.importRetriesEachRequest` and `exportRetriesEachRequest` fail every request of a run in turn.
