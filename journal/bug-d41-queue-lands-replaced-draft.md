# D41. The merge queue lands a draft that its author replaced during the check

**Found by** an independent tester of drafts (a model).

**How it showed.** The rerun of a `commit` with further edits superseded the draft under check. The queue landed the first draft, which closed the second.

**Cause.** A superseded draft can land, and the queue did not read the change again after its check.

**Fix.** It starts again unless the open draft of each change of the stack has the files that it checked.

A replacement could still come between that read and the land. So the land names those open drafts in `require_open`. The leader takes a lock that
every publication, abandon and land of their changes takes, checks them after a read index, and proposes the land only in that term. No entry type is new.
Requiring the landed draft itself to be open would let two queues restart each other.
The first version locked only publications. A tester of the fix (a model) landed after an abandon or a land of a required draft.

**Failed attempt.** The first version started again after any new draft of another subject. A tester showed that two queues then restarted each other for ever.
The second compared only each draft's own files, and missed a rebase onto another draft; the stack's paths are now compared too.

**Cost.** One read of the list for each change of a stack, and four more for each superseded draft. A land with `require_open` takes a read index, and delays other writes of its changes. Every land of a draft reads its stack once more.

**Tests.** `ReviewTest.queueLandsADraftThatWasSupersededDuringItsCheckOnlyWithTheSameFiles` and `queueLandsADraftWhoseReplacementRacesItsLandOnlyWithTheSameStack`;
`ResolvedDraftTest.replacementThatIsInFlightFailsALandThatRequiresItsSourceOpen` and `closureThatIsInFlightFailsALandThatRequiresThatDraftOpen`.
