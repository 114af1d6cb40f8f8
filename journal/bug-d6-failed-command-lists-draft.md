# D6. A `revert` or `rebase` that says "nothing was changed" has published a draft

**Found by:** Independent testers of workspaces and of history (models).

**Symptom:** An uncommitted edit conflicted, and the command exited 3. Its draft was open, and a queue landed the revert.

**Cause:** Both commands listed the draft, and only then updated the workspace.

**Fix:** `Rebases.moveToNewDraft` first checks the local edits against an unlisted draft of the same tree, with `onto` resolved
once. If the update still fails, because a file changed in between, the command exits 1 and names the listed draft. With
`--merge`, exit code 3 leaves markers and makes no such claim; `revert --merge` then has an open revert, which its resolution
supersedes.

**Rejected:** Abandoning the draft afterwards comes too late for a queue.

**Cost:** In a workspace and without `--merge`, both commands merge twice and store one more unlisted draft.

**Tests:** `LocalMergeTest.rebaseThatConflictsWithALocalEditListsNothing` and
`ReviewTest.revertThatConflictsWithALocalEditListsNothing`.
