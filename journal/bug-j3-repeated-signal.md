# J3. Two signals interrupt the publication of a checkout

Found by an independent tester of jobs (a model). Under GNU `timeout`, which signals the child and then its group, a workspace lacked files and its
state.

## Cause

The launcher exited at once on any second signal.

## Fix

A further signal within a second counts as the first. During a publication neither a signal nor the alarm ends the launcher; the host's timeout still
bounds it.

## Cost

Only SIGKILL ends a publication that makes progress.

## Test

`CallerContextTest.repeatedSignalsDoNotInterruptAPublication` and `twoSignalsAtOnceLetACommandCleanUp`, one for each half of the fix.
Since [W14](bug-w14-killed-checkout-lacks-files.md), the tester's script must watch the original directory through a descriptor, because the path is always complete. It then passes.
