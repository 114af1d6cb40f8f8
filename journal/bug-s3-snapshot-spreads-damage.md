# S3. A snapshot copies damage over intact copies

**Found by** an independent tester of the stores (a model).

**How it showed.** One flipped bit in a blob file or in the MANIFEST of the leader replaced the intact database of each follower that
installed a snapshot.

**Cause.** A snapshot's checksums were computed from the files at its save, so earlier damage got a valid checksum.

**Fix.** `CheckpointFiles` verifies RocksDB's own checksums in each table file, blob file and MANIFEST, and opens the staged files
read-only, before a download is published. After a failure the leader runs the same check, and stops if its copy is damaged. A check at the
save alone would miss snapshots that earlier releases stored.

The first version let RocksDB read the MANIFEST unchecked, and its test never ended: RocksDB 11.8.1 loops without end on one flipped bit in
a record's type. The start of a store hung in the same way, so the records are now checked before every open.

**Cost.** A download reads each file a second time. No format changes. A leader of an earlier release does not stop, but the follower keeps
its database.

**Test.** `CheckpointFilesTest`, and `SnapshotTest.damageThatPrecedesTheSaveStopsLeaderAndIsNotLoaded`.
