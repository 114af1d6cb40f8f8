# O17. A watch that resumes across a restore skips events

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A watcher had seen two lands that a restore lost. It resumed with a new token after three new lands, and got only the
third.

**Cause.** A restored cluster reuses sequences, and reused the log indexes from which the ids of draft events come.

**Fix.** **Drafts:** a restore skips 2^30 to 2^30 + 2^34 log indexes in its event ids, by a digest of the history's id. An `after` in that
gap is a 400. One from the backup resumes correctly.

**Main:** `piton watch --after` also takes a changeset id, and exits 1 if that is not on main. An HTTP client sends `Piton-Epoch`. A running
command or SDK watch ends with a 401, since a restore has new keys.

**Still open: a bare sequence.** The public interface fixes that an event's `id` is the sequence, and that `after=SEQUENCE` works. Take a
watcher that stopped at the lost sequence N, and one that stopped at the restored N. Both send `after=N` with a new token, so the cluster
gives both the same response. It must be events for the second, and an error for the first. No server can do that.

**Failed and rejected attempts.** Requiring the epoch above the restored sequence would reject every documented client of a restored cluster
for good. Skipping sequences as for drafts is impossible, since they are consecutive and a backup does not know how many were lost.

A second reading confirmed this. A token or `Last-Event-ID` carries nothing more, and a client may take N from any response, so remembering the events sent to a subject would reject correct clients.

**Cost.** A point read for each entry with drafts and each read of events. Event ids grow by up to 1.9e14 with each restore, and stay below
2^53 through 48 restores in a row.

**Tests.** `DraftRestoreTest.watchResumesOnlyFromAnEventOfItsHistory`, `BackupTest` and `ReadCommandsTest.watchPrintsPastAndNewChangesets`.
`known-bugs/operations/watch_resumes_across_restore.py` shows the open case.
