# W5. An unrelated ignored file is taken for a move

**Found by** an independent tester of workspaces (a model).

**Symptom.** One directory was deleted, and an unrelated one had a README too. Its ignored `config.json` landed with a password, and
`discard` deleted it.

**Cause.** `IgnoredMoves` took two equal file names for a directory move, and then claimed ignored files without comparing content.

**Fix.** A name only selects candidates. A file with other content has moved only if it is in a new directory to which every other nonempty
file of the old one was renamed by content. With partial evidence the deletion is `unresolved`, and the error names the ignored file.
`discard` removes an ignored file only if it restores the same name and content.

Requiring equal content everywhere was rejected, because the manual promises that an edited file moves with its directory. A complete copy
of a directory with a new private file cannot be told from that, since the index stores no inode.

**Cost.** Renames are detected a second time when an ignored entry has a name from a deleted path.

**Test.** `IgnoredMovesTest`.
