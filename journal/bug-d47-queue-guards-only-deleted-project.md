# D47. The merge queue guards less than it checked if a draft deletes its only project

**Found by** an independent tester of drafts (a model), who read the code.

**How it showed.** The check ran on the whole repository, and the draft landed although main had changed a checked file since.

**Cause.** A checkout without paths has every file, but the land required only the deleted project to be unchanged.

**Fix.** Such a draft has the root as its project.

**Cost.** One more listing for each draft.

**Test.** `ReviewTest.queueGuardsEveryProjectThatItChecksForADeletedOne`.
