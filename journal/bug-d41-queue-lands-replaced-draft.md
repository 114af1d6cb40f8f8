# D41. The merge queue lands a draft that its author replaced during the check

**Found by** an independent tester of drafts (a model).

**How it showed.** The rerun of a `commit` with further edits superseded the draft under check. The queue landed the first draft, which closed the second.

**Cause.** A superseded draft can land, and the queue did not read the change again after its check.

**Fix.** It starts again if another subject has listed a draft in any change of the stack, and stops if the change is closed. Its own rebases do not
count, so that the workers of a stack do not restart each other. A replacement that races the land itself can still come second; an abandon cannot.

**Cost.** Six reads of the list for each change of a stack, and one more.

**Test.** `ReviewTest.queueDoesNotLandADraftThatWasReplacedDuringItsCheck`.
