# clients-3, clients-9. `update` misses conflicts that a rebase finds

**Found by.** An independent tester of the clients (a model).

**How it showed.** A workspace removed a submodule that main then changed: `rebase` exited 0, and the land deleted the changed submodule. A new file landed alone in a directory that the other side had moved, if it was in a new subdirectory, or if an ignored file had stayed behind.

**Cause.** `UpdatePlan` skips the merge if no local change can affect it, and misjudged that in three ways. Every submodule has one `FileVersion`. It tested only the direct parents of removed files. It took a directory for present if it existed on disk.

**Fix.** A submodule whose commit differs is looked up on disk. Every ancestor of a removed file is tested. For each directory that gets files, `SampleFiles` finds one tracked file in the old base; if that is missing, the merge runs.
The first version failed if that file was in an unreadable directory, as an independent tester of the fix (a model) showed (ffiles-5).

**Rejected.** Always merging, which scans the whole workspace for each update. Sampling the files on disk: build outputs would force that scan in most workspaces.

**Cost.** An update that adds files reads some trees of the old base, in one round trip for each level without a file. Not measured.

**Test.** `LocalMergeTest.mainsChangeOfASubmoduleConflictsOnlyWithItsRemoval`, `additionDeepInADirectoryThatMainMovedConflicts` and `ignoredFileDoesNotHideTheMoveOfItsDirectory`.
