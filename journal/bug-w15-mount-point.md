# W15. A change below a mount point deletes files, and then every command fails

**Found by** an independent tester of workspaces (a model).

**Symptom.** The rename of a staged file got `EXDEV` after the outgoing files were gone, and so did each recovery.

**Cause.** The transaction assumed that a rename from `.piton` reaches every directory.

**Fix.** `FileMoves` copies a file to a temporary name on the other mount and renames it there, also for `.piton/saved`. That repairs
workspaces that are already stuck. A read-only mount and a file that is a mount point fail before the intent is recorded.

**Cost.** A copy and two syncs for each file below a mount point. One `statx` for each outgoing file.

**Test.** `PublicationTest.crashBelowAMountOrInAReadOnlyDirectoryIsRecovered` and `changeBelowAReadOnlyMountFailsWithNothingChanged`;
`HostedFaultsTest.checkoutReachesIntoAMountAndAReadOnlyDirectory`.
