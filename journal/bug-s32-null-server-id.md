# S32. A Raft request is built with a null id

**Found by** an independent tester of the stores (a model), once in a log under plain load.

**How it showed.** A `NullPointerException` in `ReadIndexRequest.Builder.setServerId`. Appends and heartbeats are built in the same way.

**Cause.** The check for divergence set the election priority every 100 ms. `PeerId.setPriority` clears a cached text, which `toString` reads twice.

**Fix.** `Priorities` replaces the text instead, and only when the priority changes. Skipping unchanged values alone would leave the race at the
opening of the gate.

**Cost.** One more use of reflection.

**Test.** `PrioritiesTest`.
