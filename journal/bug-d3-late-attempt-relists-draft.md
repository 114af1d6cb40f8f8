# D3. A delayed attempt lists a withdrawn change again

**Found by** an independent tester of the stores (a model).

**How it showed.** An attempt of a request reached the leader after its retry had succeeded and the draft had been abandoned. It listed a
new open draft.

**Cause.** An abandoned draft gave up its key, on the assumption that a later request with that key is a new commit.

**Fix.** A key names one draft permanently, and a repeat after the abandon is a 400 that names the draft. `piton commit` and `piton revert`
have fixed keys, so after that 400 they derive the next key from the old one and the id. No node and no SDK retry does.

**Cost.** An HTTP client needs a new `Piton-Draft-Key` to propose an abandoned change again. A repeat now costs a read index in place of a
log entry.

**Tests.** `DraftKeyTest.abandonedDraftKeepsItsKey`, which replaces a test that asserted the bug, and
`ChangeLifecycleTest.lateAttemptsChangeNothing`.
