# W33. `--require-unchanged NAME` in a subdirectory guards nothing

**Found by** an independent tester of the clients (a model).

**Symptom.** The land succeeded although main had changed the subdirectory's file.

**Cause.** The path named an absent file of the root, which is a legal guard.

**Fix.** In a subdirectory, a guard that exists there is a usage error.

**Cost.** None.

**Test.** `WorkspaceCommandsTest.pathThatIsOnDiskOrTrackedUnderBothReadingsIsAmbiguous`.
