# D16. A revert that is run again after main moved lists a second open draft

**Found by** an independent tester of the clients (a model).

**How it showed.** Two runs of `piton revert` with a land between them left two open drafts.

**Cause.** The stored key covered the base.

**Fix.** A revert onto main uses a key with a reserved prefix, whose stored form covers only the key, the subject and the author. The
command takes that change's open draft, or derives the next key if it has none. A prefix needs no new field on every tier. A search by the
client was rejected, because it misses an attempt in flight.

**Cost.** One read of the draft, and on a rerun one of the index. A leader of an earlier release keeps the old behavior.

**Tests.** `WorkspaceCommandsTest.repeatedRevertKeepsOneOpenDraft`.
