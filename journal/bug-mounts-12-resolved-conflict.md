# mounts-12. In a draft's mount, `land --resolved` cannot keep the draft's side

**Found by.** An independent tester of mounts (a model).

**How it showed.** It exited 3 with "ignored files are at the conflicts".

**Cause.** A mount's index has one entry for an unchanged directory, so a file below it counted as untracked.

**Fix.** Such a directory holds exactly its tree, so a path that exists in it is tracked.

**Cost.** None.

**Test.** `MountTest.resolutionKeepsTheDraftsSideOfABinaryConflict`.
