# S25. A store cannot move while its old machine runs

**Found by** an independent tester of the server (a model).

**How it showed.** The replacement stayed at sequence 0, while the old process received every land.

**Cause.** A reloaded address applied only to new connections.

**Fix.** `TransportClient` closes connections to a former address.

**Cost.** None.

**Test.** `ReplacedMachineTest.storeMovesWhileItsOldMachineRuns`.
