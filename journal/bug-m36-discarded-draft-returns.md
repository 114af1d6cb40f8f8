# M36. A rebase applies a discarded lower draft again

**Found by:** An independent tester of the fixes for merges (a model), as a lead.

**Symptom:** The author resolved a lower draft to main's version, which dropped it. Main then restored the line, and the rebase of a third,
open draft reopened the discarded edit with a 200. After a resolution with other content, a conflict in any other draft had the same effect.

**Cause:** The check of D20 compared a lower draft only with its change's open draft, and a dropped change has none. It also skipped every
request with resolutions, although these review only the files that conflict.

**Fix:** `StackMerge` reports which drafts merge without review. If the top draft is open, such an edit of a change with neither an open draft
nor a land is a 409. The check of D20 covers every file without a conflict, and a resolution that landed and was reverted.
A first version skipped a whole draft if any of its files conflicted, which a tester of the fix (a model) broke. Both precede the report of conflicts, so nobody resolves in vain.

Another tester (a model) withdrew the rebase of a draft that had landed and was reverted, and that land exempted it. A land now counts only if
no closed draft of the change is based on it, which costs two more reads of the index for a reverted lower draft.
`LandedDraftsTest.doesNotApplyARevertedDraftWhoseRebaseWasWithdrawn` shows it. That tester then got a false 409, because those reads
saw concurrent rebases which the earlier status lacked. The status is now read again before a refusal (`revertedDraftThatConcurrentRebasesReopenedIsNotClosed`).

**Rejected:** Omitting the draft is a guess. The index does not say whether the author discarded it, main had the same edit for a time, or a
queue abandoned its rebase.

**Cost:** The last two cases are refused too, until the lower draft is rebased. A file that conflicts again is not compared with its
earlier resolution.

**Tests:** `StackResolutionTest.discardedLowerDraftReturnsOnlyByItsOwnRebase`, `conflictInAnotherFileOfALowerDraftDoesNotRestoreADiscardedEdit` and
`conflictInAnUpperDraftDoesNotRestoreTheOldContentOfALowerOne`.

**Third fix:** If a resolution dropped the first rebase of a draft that had landed and was reverted, no draft changed its state, so the check
found nothing. The rebase now lists a marker in that change: a copy of the draft on its old base, whose message names the land. The existing rule for a
base before a land lists it as superseded, so no entry type is new, and 0.4.0 applies it alike.

Rejected: a new entry type, which would end the return to 0.4.0; and refusing if main conflicted at any time since the revert, which
misses a resolution onto a draft and refuses drafts that nobody discarded.

A tester of upgrades (a model) showed that the example queue took the marker for its author's request, and landed the change through a node of 0.4.0,
which ignores markers. The queue now skips them (`ReviewTest.queueDoesNotTakeADropMarkerForARequest`).

It costs one more listed draft. If the same rebase applies another reverted draft again, or would exceed 500 entries, the marker takes an entry
of its own, and stays if the rest then fails. Drops before 0.5.0, or through an earlier node, have no marker.
`ResolvedDraftTest.discardedRevertedDraftReturnsOnlyByItsOwnRebase` and `revertedDraftThatAStackDiscardsDoesNotReturnWithASibling` show it.

**Through a node of 0.4.0,** which ignores markers, the rebase still reopened the discarded edit. The leader now repeats the check for each change that a publication reopens.
It does so under the lock of those changes, since no expectation covers a concurrent marker. That node repeats a rebase for 8 s after a conflict, and stages its drafts each time,
so the leader's rejection is a 400. It costs one read index, and a merge if the author reopens a reverted lower draft.
`ResolvedDraftTest.leaderProtectsADropMarkerFromANodeThatIgnoresIt` shows it.

**Still open:** A discard through release 0.4.0 or earlier lists no marker (`known-bugs/operations/discard_through_earlier_host_has_no_marker.py`). For a past discard no fix
is possible, since the index equals that of a reverted draft which nobody discarded. During an upgrade the leader could add the marker itself; that was not attempted.
