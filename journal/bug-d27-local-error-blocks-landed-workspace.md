# D27. A local error in the update after a land blocks the workspace

**Found by** an independent tester of the workspace fixes (a model).

**How it showed.** Main had changed a file in another user's directory. Each `land` exited 0 with "run piton land again", and `commit`
failed.

**Cause.** Only a 413 or a 404 of the update settled the record.

**Fix.** Any local failure but a cancellation settles it too. The state is first read again, which finishes an update that had recorded its
intent. The record stays only if that fails, or if the state cannot be written.

**Failed and rejected attempts.** Writing the state in memory without reading it again would pair the old base with the new files.

**Cost.** After a passing error, such as a full disk, a rerun with further edits to the landed files conflicts, and needs `piton rebase`.

**Tests.** `PendingLandTest`: `localFailureOfTheUpdateSettlesTheLand`, and `failureOfAnyCallAfterTheLandLeavesNoFalseChange`, which fails
each directory operation in turn.
