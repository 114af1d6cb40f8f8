# W6. A new .gitignore above the paths hides main's

**Found by** an independent tester of workspaces (a model).

**Symptom.** In a sparse workspace, `echo x >> .gitignore` at the root made ignored files land.

**Cause.** `IgnoreRules` read the server's file only if none was on disk.

**Fix.** Above the checked-out paths the server's rules always apply, and a local file can only ignore more. Disregarding the local file was
rejected, since users write it to protect a file.

**Cost.** The server's rules are fetched even if a local file exists.

**Test.** `ChangedIgnoreRulesTest.localRulesAboveThePathsOnlyIgnoreMore`.
