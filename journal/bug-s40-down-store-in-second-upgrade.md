# S40. A store of 0.2.0 that is down during a second upgrade stops when it returns

**Found by** an independent tester of the fixes (a model).

**How it showed.** Five stores went back to 0.2.0 by restoring a backup of the upgraded cluster. One was down in the next upgrade. When it returned, it stopped with "log entry
type=9 is unknown".

**Cause.** The rest of [O25](bug-o25-upgrade-after-rollback.md). The database records that its log has had a later entry type, and that record vouches for a voter that has not
responded. Release 0.2.0 keeps the record when it restores a backup into a new log.

**Fix.** A store whose Raft directory is of 0.2.0, or new, writes the marker `unconfirmed-rules`. It ignores the record until it applies such an entry itself. Deleting the record
instead was rejected, since a snapshot would bring it back.

**Cost.** This concerns only a history that began before 0.4.0. If a store that started empty has received nothing but a snapshot, and leads while a voter is silent, it uses the draft
rules of 0.2.0 until that voter responds or is removed. Any draft or land under another leader ends that.

**Test.** `ChangeLifecycleTest.silentVoterCountsAsEarlierUntilTheUpgradedLogHasALaterType` and `LogDirectoryTest.preparesTheMachineOnlyForANewLogOrOneOfFormatVersion1`.
