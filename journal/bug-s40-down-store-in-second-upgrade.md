# S40. A store of 0.2.0 that is down during a second upgrade stops when it returns

**Found by** an independent tester of the fixes (a model).

**How it showed.** Five stores went back to 0.2.0 by restoring a backup of the upgraded cluster. One was down in the next upgrade. When it returned, it stopped with "log entry
type=9 is unknown".

**Cause.** The rest of [O25](bug-o25-upgrade-after-rollback.md). The database records that its log has had a later entry type, and that record vouches for a voter that has not
responded. Release 0.2.0 keeps the record when it restores a backup into a new log.

**Fix.** A store whose Raft directory is of 0.2.0, or new, writes the marker `unconfirmed-rules`. It ignores the record until it applies such an entry itself. Deleting the record
instead was rejected, since a snapshot would bring it back.

**Failed attempt.** With only that, [O24](bug-o24-down-store-closes-release-gate.md) returned on a store that had started empty and received nothing but a snapshot. An independent tester of
this fix (a model) showed it. A store now also deletes its marker when it probes an upgraded peer without one, which its recovery gate does before it can lead.

**Cost.** One marker file, and one boolean at the end of a probe's response. Releases 0.3.0 to 0.5.0 have no marker, so the fix needs an upgrade from 0.2.0 directly to 0.6.0 or later.

**Test.** `ChangeLifecycleTest.silentVoterCountsAsEarlierUntilTheUpgradedLogHasALaterType` and `LogDirectoryTest.preparesTheMachineOnlyForANewLogOrOneOfFormatVersion1`.
`LogDirectoryTest.storeWithANewDiskTakesTheConfirmationOfTheUpgradeFromAPeer` covers the second part.
