# G7. Git accepts a failed export as complete

Found by an independent tester of the connectors (a model). With a wrong token, `piton export | git fast-import` exited 0.

## Cause

Git requires `done` only after `feature done`, and that line was buffered behind the first requests. An empty stream is valid.

## Fix

The command and the exporter write and flush that line first. A JVM that cannot start still writes nothing, so the manual's example sets `pipefail`.

## Cost

None.

## Test

`TransferFaultsTest.gitRejectsAnExportThatFailsAtItsFirstRequest`.
