# G10. The mirror fails on another cluster's trailer

Found by an independent tester of the connectors (a model). After an import of another cluster's mirror, each update of the mirror exited 1.

## Cause

The exporter resolved the trailer's changeset before it looked at the parent commit.

## Fix

If that changeset does not exist and the parent was imported, the export continues from the parent's changeset.

## Cost

None.

## Test

`MirrorParentTest.ignoresTheTrailerOfAnotherCluster`.
