# G20. The import of a full export applies old lands again

Found by the developer who fixed G18, and shown by an independent tester of the operator's tools (both models).
A mirror began with a full export, and a restore lost every changeset after it. The import started at
the first commit and brought a deleted file back.

## Cause

The commits of a full export have no trailer. They were recognized only below a trailer whose changeset had survived.

## Fix

`MirrorCommits` also recognizes the leading commits that have the position, author, time and message of the lands after the last import. The import
starts after them, or stops before it lands anything if no commit follows.

## Cost

A bisection over the new commits, only if something has landed since the last import.

## Test

`ImportAfterRestoreTest.skipsAFullExportThatNoSurvivingTrailerFollows`, which failed before the fix.
