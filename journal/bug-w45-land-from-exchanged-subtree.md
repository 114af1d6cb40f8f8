# W45. A land from a subtree that a killed checkout exchanged deletes every other file from main

**Found by** an independent tester of the workspace fixes (a model).

**Symptom.** A shell was in `DIR/service`. A checkout exchanged that subtree and was killed. `piton land` in that shell exited 0, deleted all
files outside `service` from main, and reverted the fetched changes.

**Cause.** The old subtree is first in `.piton/exchanging`, beside the staged state, so that directory opened as a workspace. The fix of
[W35](bug-w35-land-from-displaced-root.md) knew only its later name.

**Fix.** No command opens any of the three directories that hold exchanged files, and the launcher leaves each for the workspace.

**Cost.** None.

**Test.** `DisplacedRootTest` and `CallerContextTest.commandInADisplacedDirectoryActsOnItsWorkspace`.
