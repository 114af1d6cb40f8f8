# clients-7. The retry of a cherry-pick lists a second draft

**Found by.** An independent tester of the clients (a model).

**How it showed.** After exit code 4, the retry opened another change.

**Cause.** The command's draft key was random.

**Fix.** The key follows from the subject, the source and the target. The command prints the open draft of that key, rebased if the target has moved, and takes the next key if the change is closed.

**Cost.** One more read for each pick. Unlike `revert`, a rerun after an abandon of the first run's draft proposes the change again. MCP's `propose` still has a random key.

**Test.** `RefsTest`.
