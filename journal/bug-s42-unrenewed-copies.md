# S42. The copies of the manifest and the identity are not maintained

**Found by** independent testers of the stores (models), as two leads.

**How it showed.** A damaged `manifest-copy` stayed damaged until the next snapshot, so a second fault meanwhile stopped the log. `unapplied/N` lacked `identity-copy`, so its
segments were unreadable if `identity` was the damaged file.

**Cause.** Only a save wrote the first, and the list of kept files preceded the second.

**Fix.** Each start renews `manifest-copy`, also for a snapshot of 0.4.0, and only warns if it cannot. A deletion keeps both identity files.

**Cost.** Two small reads at a start.

**Test.** `WitnessTest.startRenewsADamagedCopyOfTheManifest` and `StateCopyTest.keepsTheLogAfterTheComparedIndexAndCountsOnlyFreedFiles`.
