# G17. After a restore, a mirror that is ahead never continues

Found by an independent tester of the project's records (a model). The update of the mirror failed on a changeset that the restore had lost, and the
import that could have brought it back was rejected.

## Cause

The import stopped at the first mirror commit whose changeset had survived.

## Fix

`MirrorCommits` finds by bisection where mirror commits with a changeset end and those without one begin. The import continues there, after it has
compared main with that commit. The export then continues as for G10.

## Cost

The mirror gets one commit that writes every landed file again, and changes nothing.

## Test

`MirrorParentTest.importsTheLandsThatARestoreLostAndThenContinues`.
