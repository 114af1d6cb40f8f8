# D38. A rebase is told that an open lower draft is closed

**Found by** an independent tester of the draft fixes (a model).

**How it showed.** Concurrent rebases of drafts on one lower draft sometimes got a 409.

**Cause.** The status of a change listed its drafts, and then read each row. A rebase in between had superseded the old draft, and the list
lacked the new one.

**Fix.** The rows are read until two reads agree. A tester of recorded histories (a model) then showed that the draft's own state still came from an
earlier read, so a rebase that raced an abandon got that 409 too. It now comes from the same rows.

**Cost.** A status reads its rows twice.

**Tests.** `ChangeLifecycleTest.changeHasAnOpenDraftThroughoutItsRebases` and `statusIsOneSnapshotDuringAnAbandon`.
