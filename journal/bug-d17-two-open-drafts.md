# D17. One rebase lists two open drafts of one change

**Found by** an independent tester of the clients (a model).

**How it showed.** A stack held two drafts of one change, and both were open after its rebase.

**Cause.** The newest draft was read from the database, which lacks the rows of the current entry.

**Fix.** `ChangeRules` tracks the newest draft of each change within the entry, and supersedes every open row.

**Cost.** Nothing beyond D1.

**Tests.** `ChangeLifecycleTest`: `stackWithTwoDraftsOfOneChangeLeavesOneOpen`.
