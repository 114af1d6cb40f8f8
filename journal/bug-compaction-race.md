# A leader may exit with "Corrupted entry" during a compaction

Found by reading, by an independent tester of the project's records (a model). It did not show in 64 compactions.

`LogManagerImpl.getEntry` checks the first index, releases its lock, and reads the storage. If a compaction deletes the segment in between, the library
reports corruption, which is fatal.

`CompactionBarrier` wraps the replicators' log manager, and a compaction waits for the calls that began before it. That costs a read lock and a reflective
call for each entry that is sent. Keeping compacted segments open for a while would only have made the race rarer, and held their disk space.

`CompactionBarrierTest` tests the barrier. No test provokes the race in a running replica.
