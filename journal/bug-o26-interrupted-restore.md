# O26. A store starts as an empty cluster after an interrupted `restore --config`

**Found by** an independent tester of upgrades and restores (a model).

**Symptom.** The restore of an only store was killed, and the nodes started, as their units do at boot. Main was empty and accepted lands.

**Cause.** A start ignored the `restoring/` directory. A restore that failed removed it, and one that was still checking the backup had not created it.

**Fix.** A restore creates and syncs `restoring/` before it opens the backup, and only its success removes it. An empty store refuses to start
beside it. A new deployment whose restore never began cannot be told from a new cluster.

**Failed attempt.** The first fix read the manifest first. A tester of it (a model) got an empty main after a restore of an absent backup.

**Cost.** After a failed restore, an operator who wants an empty store must delete that directory.

**Test.** `BackupTest.storeDoesNotStartUntilAnIncompleteRestoreIsRepeated`, which fails if the mark follows the opening of the backup.
