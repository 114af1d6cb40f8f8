# W27. A `--clean` checkout that exits 4 has already deleted files

**Found by** an independent tester of the clients (a model).

**Symptom.** The host was lost while untracked files were being removed. The workspace stayed at the old changeset with a part of them.

**Cause.** They were removed before the intent was recorded.

**Fix.** `DiscardedFiles` lists them with the staged state, and the publication or its recovery removes them. Recovery saves a directory or
a changed file instead, since it may have been written after the crash.

The first version checked only the outermost entries. Another user's build output could then stay in a displaced root, which no later
command could remove. Each untracked tree is now searched for mounts and such directories before the intent.

**Cost.** A new optional file in the intent, and one more listing of each untracked directory.

**Test.** `PublicationTest.untrackedFilesAreRemovedOnlyWithThePublication` and
`HostedFaultsTest.untrackedFileThatCannotBeRemovedFailsWithNothingChanged`.
