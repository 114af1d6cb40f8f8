# D20. A stack's rebase replaces a resolved lower draft with its old content

**Found by:** An independent tester who followed the leads of a diagnosis (a model).

**Symptom:** The author resolved the lower draft alone, and main then restored the conflicting line. A queue's rebase of the open
upper draft superseded the resolution, and landed the old line.

**Cause:** A rebase applied each draft of the stack, whatever had superseded it.

**Fix:** If the top draft is open and the request has no resolutions, `SupersededDrafts` merges each superseded draft onto the
parent of its change's open draft. A different result is a 409 that names that draft. Rebasing the upper draft onto it is the
recovery.

**Rejected:** Refusing every superseded lower draft would block a queue that rebases lower drafts alone.

**Cost:** One more merge for each such draft. Several clean rebases in a row can give another result than one, and are then
refused too.

**Tests:** `StackResolutionTest.rebaseOfAnUpperDraftKeepsTheResolutionOfALowerOne`.
