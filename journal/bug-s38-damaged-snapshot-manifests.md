# S38. Damaged snapshot manifests stop main although every log and database is intact

**Found by** an independent tester of the fixes (a model), with a fuzzer of damage.

**How it showed.** With one flipped bit in each store's snapshot `manifest`, no log could run, and main stayed down.

**Cause.** That file was the only record of the snapshot's position and membership.

**Fix.** It is stored twice, and restored from the copy like `identity`. A snapshot of an earlier release has no copy until the next one replaces it.

**Cost.** One more small synced file for each snapshot, which earlier releases ignore.

**Test.** `WitnessTest.logBesideADamagedFileRunsOrIsKnownToBeAhead`, whose case of a log that cannot run now damages both files.
