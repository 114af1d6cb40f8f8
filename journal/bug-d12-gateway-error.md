# D12. A gateway's JSON 502 is taken as proof that nothing landed

Found by an independent tester of stalls (a model). The command exited 4, although the land had succeeded.

## Cause

An error body without `landed` counted as "no".

## Fix

An error of a land is a rejection only with `"landed": "no"`. The call is recognized by its target, since a large land has another kind.

## Cost

None.

## Test

`FailoverTest.errorOfALandThatDoesNotDenyItLeavesTheOutcomeUnknown`.
