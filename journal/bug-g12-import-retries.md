# G12. An import does not retry its first reads

Found by an independent tester of the connectors (a model). An import that started during a failover exited 4 at once.

## Cause

The reads of main and of its history were outside `Retries`. So were four reads of the export, and its copy of a large file.

## Fix

Each request is retried by itself. The copy of a large file continues after the bytes that it has written.

## Failed and rejected attempts

Retrying an export's very first request made it wait two minutes for a dead host, so that the script of G7 timed out, and periodic exports would overlap.

## Cost

None.

## Test

`TransferFaultsTest.importRetriesEachRequest` and `exportRetriesEachRequestAfterTheFirst` fail every request of a run in turn.
