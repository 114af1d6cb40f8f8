# C16. `abandon` does not try the second host

**Found by** an independent tester of the connectors (a model).

**Symptom.** With the first host paused, it exited 4.

**Cause.** Every write but a land was an unhedged call.

**Fix.** A client hedges small draft writes, and awaits a pending hedge before it reports a rejection. Nodes do not hedge them, which would
multiply the duplicates. A timeout names only the nodes that were tried.

**Cost.** Some draft writes arrive twice, under one key.

**Test.** `FailoverTest.draftWriteIsHedged`.
