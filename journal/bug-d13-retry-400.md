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

## The promise to HTTP clients

The documents of 0.3.0 told them to retry until a 400 was marked. That was weaker than the earlier "200, 400 or 409", and a malformed request, which never
reaches the leader, would be sent for ever. An unmarked 400 depends only on the request's bytes, with one exception: 23 of 300 requests that were
truncated within their headers got one. Those now get a 503, and the earlier promise is restored. Piton's own clients build only valid requests, so for
them an unmarked 400 still means altered bytes, and settles nothing. The test is `ErrorResponsesTest.truncatedRetryIsNoInvalidRequest`.
