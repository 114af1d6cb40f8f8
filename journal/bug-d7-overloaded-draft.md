# D7. A request gets 429, and its draft is created

Found by an independent tester of limits (a model). Under overload, the list had drafts whose requests had been told that nothing happened.

## Cause

At its timeout a call threw the first store's 429, although another attempt was pending. A store that repeated an unconfirmed write passed on the new
leader's 429 in the same way.

## Fix

For a call that creates, publishes, abandons, rebases or reverts, a 429 or 401 becomes a 503 if another attempt is pending, had no response or got a
503. `LeaderRouter` does the same after its first attempt.

## Cost

None.

## Test

`FailoverTest.overloadDoesNotDenyADraftThatAnotherAttemptMayHaveCreated`.
