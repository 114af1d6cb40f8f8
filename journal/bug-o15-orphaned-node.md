# O15. A killed `cluster up` leaves a node that `cluster down` does not stop

Found by an independent tester of the project's records (a model). The next `up` failed with "another node uses this data directory".

## Cause

The pid was recorded after the launch.

## Fix

The process waits in a shell for one line on a pipe, which is written after the pid has been recorded. If the command dies first, the pipe closes and
the process exits.

## Cost

One more `exec` for each node.

## Test

`LocalClusterTest.nodeDoesNotStartUnlessItsPidWasRecorded`.
