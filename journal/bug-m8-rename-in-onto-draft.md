# M8. A rename that the `onto` draft records is ignored

**Found by:** An independent tester of merges and history (a model).

**Symptom:** An edit went to a snapshot of the old text, and not to the renamed file.

**Cause:** The trace read only the history index, which has no drafts, and only forward.

**Fix:** `RenameTrace` goes backward from the base to the common ancestor and then forward, through changesets and drafts alike.
Rebases, reverts and updates share it.

**Cost:** A revert or an update that starts from a draft which `onto` lacks reads the draft index once.

**Tests:** `FileIdentityTest.followsARenameInTheOntoDraft`, `revertFollowsARenameInTheOntoDraft` and
`followsARenameBackwardToAnOlderChangeset`.
