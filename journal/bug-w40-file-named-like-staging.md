# W40. A new file whose name starts with `.piton-staging-` is left out without a warning

**Found by** an independent tester of the clients (a model), as a lead.

**Symptom.** `status` and `land` omitted `.piton-staging-notes.md`.

**Cause.** The scan skipped every name with the prefix of Piton's temporary files.

**Fix.** It skips only the names that Piton creates.

**Cost.** None.

**Test.** `UntrackedFilesTest.fileThatIsOnlyNamedLikeAStagingDirectoryIsAChange`.
