# M40. A rebase drops a draft whose older version landed

**Found by:** An independent tester of the clients (a model).

**Symptom:** The response of a `commit` was lost, and the user edited further and ran it again. A queue landed the first draft. `piton rebase`
then exited 0 and deleted the further edits from the workspace, and no open draft had them.

**Cause:** A draft counted as contained in `onto` if any draft of its change was there. That holds for its rebases, but not for an older
version that the draft had replaced.

**Fix:** If the counterpart is older and has other edits, the draft is merged like any other. The two share edits, so this would restore
those that main has undone since. Unless the counterpart is intact or wholly reverted, the rebase is therefore a 409, which asks for a rebase onto it first.

**Rejected:** Comparing only content would apply a draft again after its own resolution has landed.

**Cost:** One more read for each draft that landed as another, and up to two merges if that is older. The order comes from the drafts' times,
so a change of leader within the skew of the clocks can reverse it.

**Tests:** `ResolvedDraftTest.amendedDraftKeepsItsEditsAfterItsOlderVersionLanded` and `amendedDraftDoesNotRestoreAnUndoneEditOfItsOlderVersion`.
