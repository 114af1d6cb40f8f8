# D15. A pending land exits 5 for ever

Found by an independent tester of workspaces (a model). After one timeout, a permanent 403, or a 404 after a restore, blocked the workspace.

## Cause

Only a 400 was final for a rerun.

## Fix

A 404 is final, since the record names only ids that existed. A 403 is final while every attempt had the same claims, of which the record has a
digest. Otherwise a token that may land the paths settles it.

## Cost

None.

## Test

`PendingLandTest.permanentRejectionSettlesALandUnlessAnotherTokenMayHaveCompletedIt`.
