# S34. The return of a lagging store stops main if both others have latent damage

**Found by** an independent tester of the stores (a model).

**How it showed.** Two stores each had one unread flipped bit, in different objects. The third returned and needed a snapshot. Each leader found its damage
while it sent one, and main stayed down, although every object had an intact copy.

**Cause.** A recovery copied whole snapshots only, and no snapshot was intact.

**Fix.** A witness whose snapshot is needed and damaged asks the other witnesses for each damaged record of its blob files, with the new Raft message
`READ_RECORD`. It writes a value in place only if it has the record's length and CRC. It then renews the snapshot's own checksums, which match
the damage if that preceded the save. The intact store loads the snapshot and leads, and the witnesses are replaced as before.

**Cost.** A repair reads the snapshot twice, and the witness does not vote meanwhile. One new message type, which earlier releases reject.

**Test.** `WitnessTest.witnessesRepairTheSnapshotThatTheOnlyIntactStoreNeeds`.

## Damage in the same object, or outside the objects

**How it showed.** That repair needs the record's header and key, and a witness with the object. A flipped bit in a key, a lost sector or a damaged table on each
witness kept main down. So did damage in the same object on each, although the lagging store had it; a tester of the first fix (a model) saw that.

**Fix.** A running store serves `READ_RECORD` too, from its database or its unapplied log. A blob file's header is a constant, and is written again.

For any other damage, `SnapshotRebuild` makes a new database. A linked copy of the witness's database or snapshot applies the committed log up to a peer's index, so
that both have the same records. `DatabaseMerge` copies each column, and takes each unreadable range from that peer. The result replaces the snapshot's files only if it
passes the checks of `piton verify`. The witness's own database is never changed.

**Failed attempt.** Without the header's repair, 5 of 14 runs of the sector case failed: one damaged header hid a whole file, which had the other witness's damaged object.
A tester of this fix (a model) found that a witness served nothing if its database lacked a file or did not open. It now tolerates a missing file, and falls back to its snapshot.

**Cost.** A rebuild needs free space for the database and a quarter more, and copies and verifies all of it while the witness does not vote. Blame and
the reference index are derived again. No new message type; witnesses of 0.4.0 reject the new requests.

**Test.** The cases of `WitnessTest.witnessesRepairTheSnapshotThatTheOnlyIntactStoreNeeds`, and `SnapshotRebuildTest`.

## Lost blob files, and the same record on both

**How it showed.** Main stayed down with a flipped bit in the same object's key on both witnesses. With one lost blob file on each, the tester's script failed only sometimes.

**Cause.** A range had to be readable on one witness, at the same log index, since an iterator does not name the key at which it fails. RocksDB also rejects an intact value
for damage in its record's header or its file's footer, so a truncated file was lost whole.

The script of the lost files failed in 1 of 4 runs on 0.5.0. In that run both snapshots had been rebuilt, and its 60 s ended during the download: it disables C2, which is
[S14](bug-s14-recovery-does-not-fit.md). Its log also showed a second way to fail. A leading witness found its damage before it had committed an entry of its term. It
then cannot learn the commit index, and so does not replay its log to a peer that is ahead.

**Fix.** `ObjectSalvage` reads the keys from the tables, and each value from its offset in the blob file. The id verifies it. `ObjectExchange` fetches the remaining objects in batches from any store's
database, snapshot or log, at any index. A witness also replays entries beyond its commit index if a peer has applied the same ones (`CommitProof`). An unreadable
path history is derived from main again.

**Cost.** Two request types within `READ_RECORD`. A peer of 0.4.0 or 0.5.0 serves one object a request, and gives no proof.

**Test.** The cases `same key`, `same truncated file`, `same missing file` and `table of the tip` of `WitnessTest` timed out before. `SnapshotRebuildTest` has seeded damage, and
`appliesEntriesAfterTheCommitIndexThatThePeerHasApplied` fails without the proof. Both scripts pass.
A tester of this fix (a model) got no wrong answer in 13 trials of damage. In three, two of them beside stores of 0.5.0, main resumed but a witness was not ready 40 s later, at a load average
above 120. Repeated at about 50, each had every store ready and checked within 37 s.

**Still open.** `known-bugs/stores/witnesses_with_damaged_tables_stop_main.py` damages the tables of `lookups` on both witnesses. The idempotency key of a land that the lagging store
missed is then in no readable place: the logs have been compacted, and a changeset does not contain it. A main without it would land a retry twice, so no repair exists.
The same holds for an object that the lagging store missed and every witness has lost.

Two cases may still have a copy of each record, and are not repaired. In one, the damaged tables of the witnesses overlap in their keys but hold different writes. In the other, a witness
cannot read its applied index, so its records cannot be matched with those of a peer whose table is damaged. A union of all readable records was considered and not built. The verification
cannot detect a missing idempotency key or upload record, so nothing would prove that union complete, and a wrong guess would land a change twice.
