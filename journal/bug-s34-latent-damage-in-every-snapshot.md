# S34. The return of a lagging store stops main if both others have latent damage

**Found by** an independent tester of the stores (a model).

**How it showed.** Two stores each had one unread flipped bit, in different objects. The third returned and needed a snapshot. Each leader found its damage
while it sent one, and main stayed down, although every object had an intact copy.

**Cause.** A recovery copied whole snapshots only, and no snapshot was intact.

**Fix.** A witness whose snapshot is needed and damaged asks the other witnesses for each damaged record of its blob files, with the new Raft message
`READ_RECORD`. It writes a value in place only if it has the record's length and CRC. It then renews the snapshot's own checksums, which match
the damage if that preceded the save. The intact store loads the snapshot and leads, and the witnesses are replaced as before.

**Still open.** The repair needs the record's header and key. If every current snapshot has damage in one of those, in a table file or in a manifest, or
returns EIO, main stays down until a restore; nothing is discarded. A lost sector usually includes a header. That case needs a new database that is merged
from two damaged ones, which was not attempted. `known-bugs/stores/returning_store_stops_main_with_damaged_keys.py` shows it.

Main also stays down if every witness has damage in the same object, even if the lagging store has it, since only witnesses serve `READ_RECORD`. A tester of
this fix (a model) saw that in one run. `StoreStateMachine` could serve it too.

**Cost.** A repair reads the snapshot twice, and the witness does not vote meanwhile. One new message type, which earlier releases reject.

**Test.** `WitnessTest.witnessesRepairTheSnapshotThatTheOnlyIntactStoreNeeds`.
