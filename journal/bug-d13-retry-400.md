# D13. A 400 for a retry hides an attempt that landed

Found by an independent tester of the known issues of the clients (a model). The first response was lost, the retry's body was damaged, and the client
reported a rejection.

## Cause

Every 400 was taken to hold for all attempts.

## Fix

Only the leader marks a 400 or 413 as `settled`, after a read index and its lookup of the key. Every tier keeps the mark, and requires it after an
unsettled attempt.

## Cost

One more field of an error. With a leader of 0.2.0 such a land stays unknown until the upgrade.

## Test

`FailoverTest.onlyTheLeadersRejectionSettlesAnAttemptWithoutAResponse`.
