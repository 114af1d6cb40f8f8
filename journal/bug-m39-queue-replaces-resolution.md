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
(`leaderProtectsAResolutionFromANodeThatSendsNoExpectations`). A node of 0.4.0 sends some for an open stack, but none for its top draft,
so the leader checks each draft that lacks one (`leaderProtectsAResolutionFromANodeThatExpectsOnlyLowerDrafts`).

**Rejected:** Exempting nobody would leave no way to restore a dropped draft.

**Cost:** One read index for each rebase. Only the author can restore a dropped draft, also if main merely had the same edit for
a time.

**Tests:** `ResolvedDraftTest.queueDoesNotRestoreASupersededStack`, `queueDoesNotReopenADiscardedDraft` and
`resolutionThatIsInFlightFailsTheRebaseOfItsSource`.

## A queue with the author's subject

Its rebase of a draft that was just discarded had the same bytes as the author's request to restore that draft, so no rule on the subject can serve both.
The request now says which it is: `as_author: false` gives up the author's rights, including that to accept a change of a required path. The example queue sends it.
The default stays true, because released clients restore a draft that way. A rebase that requires an open draft was rejected: it would still pass
`require_unchanged` as the author, and would fail after every harmless rebase by a second queue.

| Further case | Found by | Fix | Test in `ResolvedDraftTest` |
|---|---|---|---|
| The queue reopened a discarded draft | A tester of the fix (a model) | `as_author` | `rebaseThatIsNotAsAuthorRestoresNothing`; `ReviewTest.queueWithTheAuthorsSubjectDoesNotReopenADiscardedDraft` |
| Any rebase of an amendment by its author replaced its resolution | The same | The exemption is gone. The open draft is compared with the amendment's own rebase | `rebaseOfAnAmendmentDoesNotReplaceItsResolution` |
| Another subject's resolution reopened a discarded draft | The same | A 409, unless that resolution drops the draft too | `onlyTheAuthorsResolutionReopensADiscardedDraft` |
| `land --resolved --require-unchanged` by another subject replaced the author's resolution | An independent tester of drafts (a model) | A client's rebase with required paths skipped the checks, from the time when it did not know its subject | `resolutionWithRequiredPathsDoesNotReplaceThatOfTheAuthor` |
| The author's own delayed rebase reopened the draft that it had since discarded | A developer (a model) | Its `onto` precedes main's conflicting edit, so the exemption needs an `onto` with main's latest version of the files. Another result could not land | `delayedRebaseOfTheAuthorDoesNotReopenADiscardedDraft` |
| That rule missed a file that main had renamed or that an amendment withdraws, and earlier nodes | A tester of the fix (a model) | It also covers the result's files, and the leader repeats it | `delayedRebaseDoesNotReopenADraftWhoseFileMainRenamed`, `leaderRejectsADelayedRebaseOfTheAuthorWithoutExpectations` |
| Main shows nothing of a resolution onto a draft | A developer (a model) | The SDK asks as the author only after a rejection, so a lost request has no such rights. An HTTP client sends `as_author` itself | `DraftRetryTest.delayedRebaseDoesNotReopenADraftThatWasDiscardedOntoAnother` |
| After any abandoned rebase, a later discard was unprotected | The same | Only the abandon of the change's newest draft counts | `earlierAbandonOfARebaseDoesNotPermitReopeningADiscardedDraft` |

**Cost:** Every publication has expectations. An author's rebase of a draft that is not open reads main, and its history at the draft's files. An SDK call that needs the author's rights takes two requests. The rebase of a superseded
amendment merges twice. The example queue needs nodes of 0.6.0. If an upper draft's resolution must take effect in another subject's discarded draft, only that subject can make it.

A 409 said that a rebase had dropped a draft which was moved to a base before its change's land. The message now names both causes.

## Still open

`known-bugs/drafts/rebase_of_closed_draft_reopens_discard.py` shows two cases.

**A request with the author's subject and without `as_author: false`,** which includes every one through a node before 0.6.0, reopens a discarded draft unless main has
touched its files after `onto`. No fix is possible: the documented request to restore that draft has the same bytes and token, and meets the same state. Rejecting both breaks
every released client's restore.

**A subject that has abandoned its rebase** may rebase the source again, also if the author has discarded that meanwhile. No draft was open, so the discard changed no state, and
the request equals the documented second rebase. A drop marker cannot record it: without a land, an entry lists it as open. A fix needs a new entry type, which was not attempted.
The example queue names only drafts that it has read as open.
