# M25. A change that was reverted and landed again is applied a third time

**Found by:** An independent tester who followed the leads of a diagnosis (a model).

**Symptom:** After the second land, main restored one line. A rebase of the original draft edited it again.

**Cause:** The search for a revert started at the first land.

**Fix:** It starts at the change's latest land. A revert of the revert has another change id, so after a revert `LandedDrafts`
also searches for a changeset in which the change holds again.

**Cost:** None.

**Tests:** `LandedDraftsTest.dropsAChangeThatReturnedAfterItsRevert`.
