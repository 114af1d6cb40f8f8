# D42. `commit --resolved` confirms a conflict that its own update created

**Found by** an independent tester of drafts (a model).

**How it showed.** A land's update had failed. The next `commit --resolved` completed it, which made a binary file conflict, and committed the local
version over main's without a word.

**Cause.** The commit ignored the update's warning.

**Fix.** It exits 1 with that warning, as `land` does. The next run commits.

**Cost.** None.

**Test.** `UnmovedLandTest.resolvedCommitDoesNotConfirmAConflictOfItsOwnMove`.
