# M39. A queue's rebase of a superseded draft replaces the author's resolution

**Found by:** An independent tester (a model), as a lead.

**Symptom:** A queue read an open draft. Its author then resolved or discarded it, and main restored the conflicting line. The queue's rebase
got a 200, superseded the resolution, and opened the old content for landing.

**Cause:** The checks of D20 and M36 ran only under an open top draft: naming a superseded one counted as a request for the old content, whoever
named it. The publication also had no expectation for the top draft, so a concurrent resolution of it was replaced.

**Fix:** Under a top draft that is not open, only the changes that the caller started are exempt. A publication expects the top draft's open draft too.
A repeated request with a published result is not checked again. A tester of the fix (a model) gave the queue the author's subject, so the exemption
now also ends if the caller created the change's open draft. That refused the rerun of the rebase of an amendment (M40), which is exempt again
(`authorMayRepeatTheRebaseOfAnAmendment`).

A tester of upgrades (a model) ran the queue through an earlier node. The leader now checks another subject's publication that has no expectations
(`leaderProtectsAResolutionFromANodeThatSendsNoExpectations`). A node of 0.4.0 sends some for an open stack, and keeps the race for its top draft.

**Rejected:** A request field that requires an open draft would protect only the queues that send it. Exempting nobody would leave no way to
restore a dropped draft.

**Cost:** One read index for each rebase. Only the author can restore a dropped draft, also if main merely had the same edit for
a time. A queue that shares the author's subject can do so too: its request is the author's.

**Tests:** `ResolvedDraftTest.queueDoesNotRestoreASupersededStack`, `queueDoesNotReopenADiscardedDraft` and
`resolutionThatIsInFlightFailsTheRebaseOfItsSource`.

**Still open:** The example queue with the author's subject lands a draft that was just discarded, and replaces the resolution of an amendment
(`known-bugs/rebases/queue_with_author_subject_*.py`). `known-bugs/operations/earlier_host_replaces_concurrent_resolution.py` shows the race through
0.4.0, with a resolution that leaves the lower change's open draft as it is.
