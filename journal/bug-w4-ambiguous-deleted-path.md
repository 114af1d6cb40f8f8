# W4. `discard NAME` in a subdirectory erases the root's file

**Found by** an independent tester of workspaces (a model).

**Symptom.** With `lib/README` deleted, `discard README` in `lib` discarded the edit of the root's `README`.

**Cause.** The check for ambiguous paths looked only at the disk, although a deleted file is a valid argument.

**Fix.** A reading also exists if the index has an entry at or below it. That applies to both readings, in `add`, `commit`, `land`,
`discard` and `--require-unchanged`.

**Cost.** One more pass over the index for a command with paths in a subdirectory.

**Test.** `WorkspaceCommandsTest.pathThatIsOnDiskOrTrackedUnderBothReadingsIsAmbiguous`.
