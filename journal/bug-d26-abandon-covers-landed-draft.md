# D26. An abandon blocks the stack above a landed draft

Found by an independent tester of the merge and draft fixes (a model). A draft landed as its rebase and was reverted. Its author applied it again and
abandoned that. The drafts above the first one could then never be rebased. The fix of D2 caused it.

## Cause

An abandon covered every superseded draft of the change, also those that a land had closed.

## Fix

It skips each other draft whose base precedes a land of the change.

## Cost

None. No release has the earlier rule.

## Test

`ChangeLifecycleTest.abandonOfReappliedDraftKeepsDraftThatLanded`.
