# W43. A rebase conflict that is resolved by keeping an ignored file lands as its deletion

**Found by** an independent tester of the clients (a model).

**Symptom.** A draft deleted a tracked file that `.gitignore` matches, and main edited it. The user restored it after `rebase --merge`, and
`land --resolved` deleted it from main.

**Cause.** The preview lacks the path, so the scan took the file for an ignored one.

**Fix.** The command exits 3 and names the file, until it is added with `--force` or moved away. Including it was rejected: a draft that removes a
tracked `.env`, followed by a private `.env`, looks the same.

**Cost.** One more step in that case.

**Test.** `WorkspaceCommandsTest.ignoredFileAtAConflictOfARebaseIsNeitherDroppedNorLanded`.
