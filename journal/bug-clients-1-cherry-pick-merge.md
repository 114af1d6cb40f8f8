# clients-1, clients-14, adoption-13. A resolved cherry-pick loses files, its message and its author

**Found by.** Independent testers of the clients and of the guides (models).

**How it showed.** After `cherry-pick --merge`, the land lacked ignored files and submodule changes, and needed a message. After a lost connection, the retry left markers in a clean workspace.

**Cause.** The pick became local changes, in two moves. Files on disk hold none of those facts.

**Fix.** The workspace stays at the pick's preview, with a pending record that precedes the move. The next commit or land combines the preview and the local changes into one draft, as an amendment does.

**Rejected.** Finishing with resolutions, as a rebase does, which would split further edits into a second changeset.

**Cost.** `status` and `diff` show only the edits since the preview. If the preview equals `onto`, the command still leaves plain conflicts, and the land needs a message.

**Test.** `RefsTest`.
