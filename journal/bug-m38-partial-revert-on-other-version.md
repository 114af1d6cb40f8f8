# M38. A revert onto another version of the change undoes only a part

**Found by:** A review of the fix of M28 (by a model).

**Symptom:** A draft landed with a resolution that added a file. The revert of that changeset onto the original draft was a 200, and did not
delete the file.

**Cause:** M28 accepted any draft of the same change in `onto`, whatever its edits.

**Fix:** One of the two, merged onto the other's parent, must give the other. Otherwise the revert is a 400.

**Failed attempt:** Merging in only one direction refused the revert of a draft whose clean rebase had landed with fewer edits or a union. A
tester of the fix (a model) found that; `revertsADraftWhoseCleanRebaseLandedWithFewerEdits` shows it.

**Cost:** Up to two more merges for a revert onto another version of the change.

**Tests:** `LandedDraftsTest.revertRejectsAnOntoWithOtherEditsOfTheChange`. `revertsACleanRebaseOntoItsSourceStack` guards what worked before.
