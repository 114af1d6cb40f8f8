# One record for the phases of a land

**Problem.** Seven records each recognized a rerun in their own way. One field of the state, `landedMessage`, held a command's digest, that digest after a prefix, or a whole draft after another prefix.

**Done.** `PendingOperation` holds the request and a sealed phase: `Initial`, `Moved`, `Unmoved` or `UnmovedDraft`. Its encoding is the old one, so every released workspace opens without a migration.
`RecordedLand` takes a land through those phases, and `WorkspaceLander` only decides whether a command is a rerun. The two, with `LandRequests`, were one class of 575 lines. `Workspace` gave its marks to
`WorkspaceMarks` and its checks after a reboot to `RebootReview`. The move showed that a pending land on a release branch listed no edits, so a reboot would not have marked its files.

**Not merged,** because each has another lifetime than the state's land:

| Record | Why |
|---|---|
| `PendingRevert`, `RevertReceipts` | A revert also runs outside a workspace, and a receipt is on the server. Deleting them makes a rerun without a key a new revert, which is a change of behavior |
| `CommitAttempts` | It has keys of several commands at once, and of commits made while a land is pending |
| `PendingRebase` | It is the progress of a conflict, and no rerun's record |

## The rules of a rerun in 0.7.0

A rerun has the same message, author, paths and `--require-unchanged`, or no message and no path. Any other `land` first settles the record, and then
exits with its own result. A token of another subject can settle it too. So does a 404, as after a restore, and a 403 if every attempt had the same subject and scope.

If the workspace cannot move to the landed changeset, as when another user owns a changed directory, `land` exits 0 with a warning, and its
rerun completes the move. `commit` works meanwhile, also with paths: its drafts form a stack on the landed changeset, while the workspace keeps
its base and its edits. The move then ends at the top of that stack. Until then, a commit is refused if main changed one of its files or
`--require-unchanged` paths before the land.

Without an idempotency key:

| Command | A rerun is recognized by | It then |
|---|---|---|
| `commit`, or `land` at a draft, after a failure | Its arguments, and either the workspace's base or the files | Prints the first run's draft, or supersedes that if files were edited |
| `revert` | A missing receipt, which the command uploads after its output and which lasts 7 days. Otherwise, a file that the failed run left in `.piton`, `$XDG_STATE_HOME/piton` or `~/.local/state/piton` | Prints the open draft of its first run. It supersedes that in a workspace, or if main has touched the reverted files |

If the first run's draft was abandoned, the rerun exits 1 and names it. To propose the change again, give `commit` another message, or repeat `revert`.
If a repeated `revert` reached no store, its rerun on another machine is a new request.
