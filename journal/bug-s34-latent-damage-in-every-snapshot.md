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

**Still open.** A range must be readable on one witness: an iterator does not name the key at which it fails, so the lagging store cannot be asked for it. A witness also needs its
tip and applied index to be readable, and the entries that it applies must not read its damage. `known-bugs/stores/returning_store_stops_main_with_damaged_keys.py`
now damages the same key on both witnesses; with different keys, as before, it passes. `witnesses_with_missing_files_stop_main.py`, from that
tester, also still fails with one lost blob file on each witness. Its cause was not found.

**Cost.** A rebuild needs free space for the database and a quarter more, and copies and verifies all of it while the witness does not vote. Blame and
the reference index are derived again. No new message type; witnesses of 0.4.0 reject the new requests.

**Test.** The cases of `WitnessTest.witnessesRepairTheSnapshotThatTheOnlyIntactStoreNeeds`, and `SnapshotRebuildTest`.
