# M40. A rebase drops a draft whose older version landed

**Found by:** An independent tester of the clients (a model).

**Symptom:** The response of a `commit` was lost, and the user edited further and ran it again. A queue landed the first draft. `piton rebase`
then exited 0 and deleted the further edits from the workspace, and no open draft had them.

**Cause:** A draft counted as contained in `onto` if any draft of its change was there. That holds for its rebases, but not for an older
version that the draft had replaced.

**Fix:** If the counterpart is older and has other edits, the draft is merged from a temporary base: its parent with the counterpart's edits. A file in
which those conflict has a placeholder in that base, so it conflicts in the rebase too.

**Failed and rejected attempts:** A first version merged the draft from its parent, and refused if main had undone a shared edit. A tester of the fix (a model)
showed that it silently kept the edits that the draft withdrew. Comparing only content would apply a draft again after its own resolution has landed.

That tester also landed both versions and reverted the second. The amendment was then applied whole, over the first. A 409 for that case also refused a
stack on the first version, and advised restoring the second. Now an earlier land that is still in effect replaces a reverted counterpart
(`LandedDrafts.selectDrafts`), so the first version is dropped, and the second is applied as an amendment.

**Cost:** One more read for each draft that landed as another, and up to three merges if that is older. The order comes from the drafts' times,
so a change of leader within the skew of the clocks can reverse it.

**Tests:** `ResolvedDraftTest.amendedDraftKeepsItsEditsAfterItsOlderVersionLanded`, `rebaseOfAnAmendmentOntoItsLandedVersionHasTheAmendedTree` and
`amendedDraftDoesNotRestoreAnUndoneEditOfItsOlderVersion`, `revertedAmendmentIsNotAppliedOverItsOlderVersion` and
`LandedDraftsTest.dropsAChangeWhoseSecondVersionAloneWasReverted`.
