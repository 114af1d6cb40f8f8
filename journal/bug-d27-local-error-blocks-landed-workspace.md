# D27. A local error in the update after a land blocks the workspace

**Found by** an independent tester of the workspace fixes (a model).

**How it showed.** Main had changed a file in another user's directory. Each `land` exited 0 with "run piton land again", and `commit`
failed.

**Cause.** Only the move to the landed changeset, or its 413 or 404, settled the record.

**Fix.** The state marks a land that has been reported but not moved to. `commit` then tries the move itself. If that still fails, it lists
the later edits as a draft on the landed changeset, and leaves the workspace as it is. An edit of a file that main has changed is refused.

**Failed and rejected attempts.** Dropping the record after any local error passed the script. A tester then showed that after a full disk,
`update` merged from the base before the land: it erased an edit that undid the land, and a reverted edit landed again.
A commit on the old base repeated the landed edits, and another tester showed that its rebase applied them again after a revert.
A third tester found that each further commit listed the same edits again, and that a landed file was deleted once a rule ignored it. Now
these commits [form a stack](bug-d21-landed-workspace-blocked.md), and such a file is refused.

**Cost.** `update`, `rebase`, `revert`, `discard` and a new `land` still need the move first.

**Tests.** `PendingLandTest`: `commitWorksWhileTheUpdateAfterALandFails`, `editThatUndoesALandSurvivesItsFailedUpdate`, and
`failureOfAnyCallAfterTheLandLeavesNoFalseChange`, which fails each directory operation in turn.
