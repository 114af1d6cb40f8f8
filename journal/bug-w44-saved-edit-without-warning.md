# W44. `commit` moves an edit to `.piton/saved` without a warning

**Found by** an independent tester of the clients (a model).

**Symptom.** `commit` finished a killed update, saved an edited outgoing file, and created a draft without it.

**Cause.** Each command printed the warning itself after its success, and `commit`, `diff` and `add` did not.

**Fix.** Every command warns as it opens the workspace, and prints a warning only once.

**Cost.** None.

**Test.** `WorkspaceCommandsTest.everyCommandWarnsOnceOfSavedFiles`.
