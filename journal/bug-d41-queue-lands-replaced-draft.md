# D41. The merge queue lands a draft that its author replaced during the check

**Found by** an independent tester of drafts (a model).

**How it showed.** The rerun of a `commit` with further edits superseded the draft under check. The queue landed the first draft, which closed the second.

**Cause.** A superseded draft can land, and the queue did not read the change again after its check.

**Fix.** It starts again unless the open draft of each change of the stack has the files that it checked. A replacement that races the land itself can
still come second; an abandon cannot.

**Failed attempt.** The first version started again after any new draft of another subject. A tester showed that two queues then restarted each other for ever.
The second compared only each draft's own files, and missed a rebase onto another draft; the stack's paths are now compared too.

**Cost.** One read of the list for each change of a stack, and four more for each superseded draft.

**Test.** `ReviewTest.queueLandsADraftThatWasSupersededDuringItsCheckOnlyWithTheSameFiles`.
