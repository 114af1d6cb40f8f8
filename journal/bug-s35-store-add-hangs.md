# S35. `piton store add` hangs on an idle cluster

**Found by** a run of the script of S15 on an overloaded machine (by a model).

**How it showed.** A `piton store` command exited 4 with "the change is still in progress after 100 s", once. The logs of that run were not examined. A module test
reproduces such a hang with the cause below.

**Cause.** SOFAJRaft starts replicating to the new voter, and then registers its wait. Only a later response to an append ends that wait. If the last
response comes first, and nothing is written, the change never ends and blocks every other.

**Fix.** The replica's maintenance repeats the library's check every 100 ms.

**Cost.** One more use of reflection.

**Test.** `StalledReplicationTest.idleLeaderAddsVoterThatCatchesUpBeforeItsWaitBegins`.
