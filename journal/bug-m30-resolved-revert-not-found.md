# M30. A draft whose revert needed a resolution counts as landed

**Found by:** Its developer (a model), while fixing M13.

**Symptom:** A lower draft landed, main edited an adjacent line, and the draft was reverted with a resolution. The upper draft's
rebase was a 200 without the lower draft.

**Cause:** The inverse of the draft conflicts with the adjacent edit in every later changeset, so no changeset looked like a
revert.

**Fix:** The search also accepts a changeset whose message ends with the line by which a revert names the landed changeset. The
same holds for a revert of that revert.

**Rejected:** Content cannot decide: a removed line beside a new one looks like a corrected line, which is M12.

**Cost:** None. Such a revert with another message still counts as a later edit.

**Tests:** `LandedDraftsTest.findsARevertThatNeededAResolution`.
