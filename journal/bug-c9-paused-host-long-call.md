# C9. A rebase waits 132 s for a paused host

**Found by** an independent tester of recorded histories (a model).

**Symptom.** The command never tried the second address.

**Cause.** A long call leaves only a node that a probe finds down, and a client probed only after a failure.

**Fix.** While such a call or a streamed response waits, its idle node is probed each second. The call fails over, or with no other node
fails after the client's timeout. Removing the extra timeout was rejected, since long rebases need it.

**Cost.** One probe a second during a long call.

**Test.** `AttemptPlannerTest.loneLongCallFindsThatItsNodeIsPaused` and `longCallKeepsItsExtraTimeoutOnlyWhileItsNodeRespondsToProbes`.
