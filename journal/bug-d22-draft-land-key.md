# D22. `land --draft` of a landed draft fails on a key that the user never chose

Found by an independent tester of the leads about clients (a model). With other guards, it exited 1: the key "was used for another change".

## Cause

The key named only the draft, while the request also has guards.

## Fix

The key includes a digest of the guards. The second command exits 3, and names the changeset.

## Cost

None.

## Test

`PendingLandTest.landOfALandedDraftWithOtherGuardsConflicts`.
