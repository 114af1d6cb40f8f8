# Q1. `grep --exclude ""` hides every match

**Found by** an independent tester of the nodes (a model).

**Symptom.** A search for a forbidden string printed nothing and exited 0.

**Cause.** The empty path is the root, so everything was excluded.

**Fix.** The command rejects it ([W21](bug-w21-empty-path.md)), also as `:!`, and `GET /v1/grep` responds to an empty `exclude` with a 400.

**Cost.** None.

**Test.** `WorkspaceCommandsTest.emptyPathIsAUsageError`.
