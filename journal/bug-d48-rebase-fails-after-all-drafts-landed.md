# D48. `piton rebase` fails once a queue has landed every draft

**Found by** an independent tester of drafts (a model).

**How it showed.** `land` advised a rebase, which exited 1 and left the workspace at its landed draft. `rebase --merge` moved it.

**Cause.** Only the path of `--merge` handled the 400 of a rebase that leaves no draft.

**Fix.** Both take that path, and move the workspace to `onto`.

**Cost.** None.

**Test.** `RepeatedDraftTest.rebaseMovesToMainIfAQueueHasLandedEveryDraft`.
