# S16. The only voter cannot restart while it grows

Found by an independent tester of the operator's tools (a model). With a second store configured and not yet added, it exited, and advised discarding
the only copy.

## Cause

SOFAJRaft elects an only voter inside `init`, before the gate. So such a log was rejected as an old disk.

## Fix

`RaftTermStorage` reports the vote of that election as failed, which ends it. The gate then awaits the configured stores, as for any replica.

## Cost

Each start of an only voter takes two terms.

## Test

`MembershipTest.onlyVoterRestartsOnceTheStoreThatItIsAddingRuns`. `growsFromOneVoterAndRejectsItsOldDisk` asserted the error; its replacement requires
the old disk to catch up before its first read.
