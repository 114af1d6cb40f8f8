# O9. A cursor of the draft list survives a restore

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The next page after a restore was a 200, although the first had listed a lost draft.

**Cause.** The cursor was a bare draft id, which the backup had too.

**Fix.** The entry that begins a restored history records a digest of its id, which the store XORs into each cursor. Any other history's
cursor then names no draft, and is a 400. It stays 32 bytes on every tier.

**Failed and rejected attempts.** Binding every cursor to the epoch would make stores of two releases reject each other's cursors during an
upgrade. Without a restore, a cursor is now what it was.

**Cost.** One record, and a point read for each page. A cluster that an earlier release restored has no such record.

**Tests.** `DraftRestoreTest.cursorContinuesOnlyInItsHistory`, and `BackupTest`.
