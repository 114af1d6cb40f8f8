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
