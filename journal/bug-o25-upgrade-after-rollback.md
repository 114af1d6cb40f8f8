# O25. An upgrade after a rollback to 0.2.0 stops a majority of the stores

**Found by** an independent tester of upgrades and restores (a model).

**Symptom.** A cluster went back to 0.2.0 by restoring a backup of the upgraded stores. In the next upgrade, the first draft under an upgraded leader
stopped both other stores with "log entry type=9 is unknown".

**Cause.** The database records that the log has had such an entry, without raising its version, so 0.2.0 restored the record. The leader trusted it
over the voters' reports.

**Fix.** The record vouches only for voters that have not responded. Raising the version was rejected, since it would not repair existing backups.

**Cost.** While a voter reports 0.2.0, the draft rules are those of 0.2.0, as in the first upgrade.

**Test.** `ChangeLifecycleTest.voterOfAnEarlierReleaseGetsOnlyEntryTypesThatItKnows`.
