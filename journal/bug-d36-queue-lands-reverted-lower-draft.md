# D36. The merge queue lands a reverted change again, if a draft is stacked on it

**Found by** an independent tester of the clients (a model).

**How it showed.** The upper draft failed its check. After two restarts the queue landed the reverted lower one alone.

**Cause.** The queue's rebase of the upper draft applied the lower one again, and opened its change.

**Fix.** Before a check, the queue looks at each change of the stack. If one has landed, and no other subject has rebased it since, the
outcome is `reverted`. That also covers an upper draft that passes.

**Failed and rejected attempts.** Skipping the queue's own drafts in the first listing would lose those that a restart interrupted.

**Cost.** One more list for each check, and one for each draft of its stack.

**Tests.** `ReviewTest.queueAppliesARevertedChangeAgainOnlyForItsAuthor`.
