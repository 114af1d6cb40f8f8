# S6. A store with a missing or unreadable database file stays ready

**Found by** an independent tester of the stores (a model).

**How it showed.** With one blob file missing, a store stayed ready, saved no snapshot, and as leader failed every land.

**Cause.** `Database` took every `IOError` for transient, and RocksDB opens a blob file only when it reads it.

**Fix.** A missing live file, at start or after any failure, and EIO on a read are damage: in the database, the log, the term and snapshots.
Another failed read stops the store and keeps its state, unless descriptors or memory ran out. `SystemError` takes each message from the C
library, so the locale does not matter.

**Cost.** One `stat` for each database file at start.

**Test.** `CheckpointFilesTest`.
