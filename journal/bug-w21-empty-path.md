# W21. An empty path selects everything

**Found by** an independent tester of the project's records (a model).

**Symptom.** `discard ""` erased every edit, and `add --force ""` published `.env`.

**Cause.** The commands used the API's parser, in which the empty string is the root.

**Fix.** `PathArguments.parsePath` rejects it in every command, with exit code 2. The API's `path` keeps its meaning, since stored
changesets encode the root that way and a read of more files loses nothing.

**Cost.** A script that passes `""` for the root must pass `.`.

**Test.** `WorkspaceCommandsTest.emptyPathIsAUsageError`.
