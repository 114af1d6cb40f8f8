# G23. After a restore, the import stops at a commit of carried lands

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup preceded the last imported commit. After the restore, the import of the mirror exited 1 with "the branch now mirrors main", without the lost lands.

**Cause.** The import decided once, at its start, which trailers name a lost changeset. Imports are deterministic, so it then created the changeset that the trailer
of the carried lands names, and took that commit for a mirrored one.

**Fix.** The import ends its plan before each commit that repeats its parent's message with a trailer, and plans again from there. That also covers a second restore from the same backup,
where such a commit was imported as an empty changeset, after which every update of the mirror failed.

**Cost.** One more plan for each such commit.

**Test.** `ImportAfterRestoreTest.continuesAfterCarriedLandsWhoseChangesetTheImportCreatesAgain` and `mirrorContinuesAfterASecondRestoreOfTheSameBackup`.
