# G18. An import after a restore undoes a land

Found by an independent tester of the Git fixes (a model). A mirror began with a full export. After a restore, the documented import brought a deleted
file back and failed. Its rerun skipped the deletion and succeeded. The fixes of G15 and G17 caused it.

## Cause

Only a leading run of commits with trailers counted as present on main, and a full export's commits have none.

## Fix

The import looks at the trailers of all new commits first. It starts after the last one that is on main, or stops before it lands anything if none was
lost.

A mirror with no trailer from before the backup is not recognized, and is imported from its start, as in 0.2.0.

## Cost

An import reads each new commit once more. Ordinary commits below a mirror commit are no longer imported before the import stops.

## Test

`MirrorParentTest.importAfterRestoreSkipsTheCommitsOfAFullExport`. `importStopsAtAMirrorCommitAfterAnOrdinaryOne` now expects that nothing lands.
