# W23. `update` exposes ignored files, and they land

**Found by** an independent tester of the clients (a model).

**Symptom.** Main renamed `svc` with its `.gitignore`. After `update`, a land of another file published `svc/.env`.

**Cause.** Nothing recorded that the file had been ignored.

**Fix.** Before a command changes a `.gitignore`, including one above the checked-out paths, it lists the ignored entries in
`.piton/exposed`. The next scan narrows that to the files that no rule ignores. They have the status `exposed`, and are left out with a
warning until `add --force`.

Marking them `unresolved` was rejected: `--resolved` for another conflict would publish them, and `discard .` would delete them.

**Cost.** Two scans in an update that changes the rules, a new optional file, and the field `exposed` in `status --json`.

**Test.** `ChangedIgnoreRulesTest.fileThatAnUpdateStopsIgnoringIsLeftOutUntilAdded`,
`WorkspaceCommandsTest.commandsNameAFileThatAnUpdateStoppedIgnoring` and `WorkspacePropertyTest`.
