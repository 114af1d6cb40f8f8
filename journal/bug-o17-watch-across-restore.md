# O17. A watch that resumes across a restore skips events

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A watcher had seen two lands that a restore lost. It resumed with a new token after three new lands, and got only the
third.

**Cause.** A restored cluster reuses sequences, and reused the log indexes from which the ids of draft events come.

**Fix.** **Drafts:** a restore skips 2^30 to 2^30 + 2^34 log indexes in its event ids, by a digest of the history's id. An `after` in that
gap is a 400. One from the backup resumes correctly.

**Main:** `piton watch --after` also takes a changeset id, and exits 1 if that is not on main. An HTTP client sends `Piton-Epoch`. A running
command or SDK watch ends with a 401, since a restore has new keys.

**Left open at first: a bare sequence.** The public interface fixes that an event's `id` is the sequence, and that `after=SEQUENCE` works. Take a
watcher that stopped at the lost sequence N, and one that stopped at the restored N. Both send `after=N` with a new token, so the cluster
gives both the same response. It must be events for the second, and an error for the first. No server can do that.

**Failed and rejected attempts.** Requiring the epoch above the restored sequence would reject every documented client of a restored cluster
for good. Skipping sequences as for drafts is impossible, since they are consecutive and a backup does not know how many were lost.

A second reading confirmed this. A token or `Last-Event-ID` carries nothing more, and a client may take N from any response, so remembering the events sent to a subject would reject correct clients.

**Cost.** A point read for each entry with drafts and each read of events. Event ids grow by up to 1.9e14 with each restore, and stay below
2^53 through 48 restores in a row.

**Tests.** `DraftRestoreTest.watchResumesOnlyFromAnEventOfItsHistory`, `BackupTest` and `ReadCommandsTest.watchPrintsPastAndNewChangesets`.

## Second fix: the restored history tags its ids

The proof above assumes that both watchers received the same id. Only the lost history has to send bare sequences. A restore now records its backup's sequence (key `N`; a
later restore keeps the first). Above it, an id is a tag of the history times 10^10, plus the sequence. A bare number above it can then only be from a lost history, or from
another response than a watch's, and is a 400 unless `Piton-Epoch` vouches for it. `after` takes a changeset id for the second case.

| Option | Why not |
|---|---|
| A tag in every history | Programs that compare `id` with `sequence` would break in clusters that were never restored |
| A second message with a tagged `id` after each event | Only an `EventSource` would keep it. A script takes the event's own `id` |
| Check only `Last-Event-ID` | The manual tells clients to pass the `id` as `after` |
| Accept a bare sequence if it is main's tip, or some days after the restore | A watcher that retries until main reaches its position hits exactly the first. Both are guesses |
| Derive the boundary from the changesets' times | Imported changesets have old times, and a second restore hides the first |
| `SEQUENCE-EPOCH` as text | Programs parse the id as an integer. The ids of drafts are offset integers too |

**Cost.** In a restored cluster, a program that reads a sequence and watches after it gets a 400 that names the remedy, as does a client of 0.6.0. That is the price of the proof:
its request equals the stale watcher's. Two restores share a tag with a probability of 1 in 900,000. A cache asks for the boundary once. A restore by 0.6.0 has no
record, so its watchers keep their positions. The watch of drafts needed no change.

**Tests.** `WatchPositionsTest`, `BackupTest`.
