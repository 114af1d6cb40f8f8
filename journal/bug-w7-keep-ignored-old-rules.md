# W7. `--keep-ignored` keeps files by the old rules

**Found by** an independent tester of workspaces (a model).

**Symptom.** Main renamed a directory with its `.gitignore`. The checkout kept the old build outputs, and the next land published them.

**Cause.** `WorkspaceReuse` divided the untracked files before it knew the target.

**Fix.** It lists the target first, and applies the target's rules. An untracked `.gitignore` counts only if it is itself kept. Without
`--clean`, a file that was added by force is local data.

**Cost.** A checkout reports local edits only after it has listed the target. Each changed `.gitignore` above an untracked file is fetched
once more.

**Test.** `ChangedIgnoreRulesTest.checkoutKeepsFilesByTheRulesOfItsTarget` and `forcedFileIsLocalDataForACheckout`.
`HostedFaultsTest.stateThatExpandsInMemoryIsRejected` expected the old state's deep paths to be expanded, which no longer happens; it now
checks that they are harmless, and that a list of marks which expands is rejected.
