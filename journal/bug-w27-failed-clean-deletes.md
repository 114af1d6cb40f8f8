# W27. A `--clean` checkout that exits 4 has already deleted files

**Found by** an independent tester of the clients (a model).

**Symptom.** The host was lost while untracked files were being removed. The workspace stayed at the old changeset with a part of them.

**Cause.** They were removed before the intent was recorded.

**Fix.** `DiscardedFiles` lists them with the staged state, and the publication or its recovery removes them. Recovery saves a directory or
a changed file instead, since it may have been written after the crash. A file that cannot be removed fails the command after the
publication, so the workspace stays usable.

**Cost.** A new optional file in the intent.

**Test.** `PublicationTest.untrackedFilesAreRemovedOnlyWithThePublication`.
