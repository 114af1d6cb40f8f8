# W12. A write during `update` is deleted with the outgoing file

**Found by** an independent tester of workspaces (a model).

**Symptom.** A process overwrote the start of a large file while the publication hashed it. The write was neither in the file nor saved.

**Cause.** The file was verified and then unlinked by name. After an exchange, all files were verified and then all unlinked, while a
process could still reach them through its working directory.

**Fix.** Each file is first renamed into `.piton`, or below a mount point to a temporary name, and verified there. A later write by its path
creates another file, which is saved. Recovery verifies what a kill left. A second `statx` before the unlink was rejected, since it only
narrows the race. A descriptor that stays open past the unlink writes to a deleted file, as with any replacement by rename.

**Cost.** One more rename for each outgoing file, and for each file of an exchanged subtree.

**Test.** `PublicationTest.writeBeforeAnyCallIsNeverLost`. `ReusedWorkspaceTest.fileWrittenAtAnyMomentIsNeverLost` no longer exempts
`unlinkat`.
