# S30. A handover fails just after another store has started

Found by `LeadershipTransferTest.transfersWhileNewVoterCatchesUp`, in a full test run and then in 1 of 60 repetitions: the successor "did not take over",
and the old leader was elected again two terms later.

## Cause

A starting store ended its first round of probes at the first sufficient set of responses. It then fenced a healthy voter that responded a moment later,
so that voter lost the election of a handover.

## Fix

The round waits another 250 ms for the remaining responses. A leader that is elected again repeats the transfer once.

## Failed and rejected attempts

The first guess was that slow syncs had exceeded the transfer's timeout, since the tests had just got their shorter election timeout back. The terms
in the repeated run refuted that.

## Cost

A store that starts while a peer is unresponsive opens 250 ms later.

Under a full test run's load, `piton store handover store-0` once exited 1 with the same message, right after three stores had started. Its logs were not kept; the short run time suggests that another store won the election.
Such a failure was final, although a repetition would succeed. A transfer that fails after the term has risen is now `UNAVAILABLE`, which the client repeats. No test reproduces it.
