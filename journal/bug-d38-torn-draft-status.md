# D38. A rebase is told that an open lower draft is closed

**Found by** an independent tester of the draft fixes (a model).

**How it showed.** Concurrent rebases of drafts on one lower draft sometimes got a 409.

**Cause.** The status of a change listed its drafts, and then read each row. A rebase in between had superseded the old draft, and the list
lacked the new one.

**Fix.** The rows are read until two reads agree.

**Cost.** A status reads its rows twice.

**Tests.** `ChangeLifecycleTest.changeHasAnOpenDraftThroughoutItsRebases`.
