# W22. `add --force NAME` in a subdirectory publishes the root's file

**Found by** an independent tester of the clients (a model).

**Symptom.** `add --force .env` in `lib` marked the root's `.env`, and the next land published it.

**Cause.** `AddCommand` had no check for ambiguous paths.

**Fix.** It has the check of [W4](bug-w4-ambiguous-deleted-path.md).

**Cost.** `add .` in a subdirectory exits 2.

**Test.** `WorkspaceCommandsTest.pathThatIsOnDiskOrTrackedUnderBothReadingsIsAmbiguous`.
