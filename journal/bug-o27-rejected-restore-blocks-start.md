# O27. A rejected restore blocks the start that it advises

**Found by** an independent tester of restores (a model).

**Symptom.** A store lost its disk after a restore. `restore --config` was rejected for its used epoch, and advised a start without data. That start exited 1, and advised another restore.

**Cause.** The marker of [O26](bug-o26-interrupted-restore.md) precedes the checks of the epoch, and the rejection left it.

**Fix.** The restore asks the other stores first. If one has run the epoch, it deletes the marker, since this store gets its data from them. If only the machine's record
rejects the epoch, the marker stays, because a start could create an empty main, and the advice says to delete it.

**Cost.** A rejection by the record waits up to 5 s for stores that do not respond.

**Test.** `BackupTest.restoresChangesetsDraftsAndIdempotencyKeysUnderANewEpoch`.
