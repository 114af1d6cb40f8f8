# M15. A lower draft overrides the merge attributes of `onto`

**Found by:** An independent tester of merges and history (a model).

**Symptom:** A lower draft changed `.gitattributes`, and the upper one then merged a file that `onto` marks as binary.

**Cause:** Attributes were read from the tree onto which a draft is merged, which holds the lower drafts.

**Fix:** `MergeAttributes` takes the driver from `onto`. The stack's changes can only make a file binary.

**Cost:** One more walk for an upper draft that merges content.

**Tests:** `StackResolutionTest.lowerDraftDoesNotOverrideTheAttributesOfOnto`.
