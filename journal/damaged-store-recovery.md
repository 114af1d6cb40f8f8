# When a damaged store may discard its state

A store that cannot open its database or log can start empty, since the recovery gate makes an empty disk safe. Doing that
unconditionally has one bad case: a fault that damages every store, such as a bug, empties all of them. The gate cannot tell that
from a first start, so the cluster would serve the empty changeset as main. That is a wrong answer.

| Condition for discarding | Outcome |
|---|---|
| A peer answers a read of main | Deadlocks after a restart of all three stores, because the peers' gates wait for the damaged one |
| One peer is running | That peer may lack a change that the two damaged stores had acknowledged |
| A majority of the stores are running | Chosen: every commit quorum includes one of them. It needs no leader, since a store listens as soon as its state is open |

The price is that two damaged stores of three wait for an operator. The state is moved aside with one rename, and the node restarts
inside its process, so recovery needs no supervisor. `NodeLifecycleTest` covers one damaged store and three.

## A damaged disk cache that closes

`DiskCacheTest` failed once, on an idle machine, after 30 s of restarts that never recovered. The writer thread looks for damage
every 200 ms, so a cache that closed sooner kept the damaged files. It now also deletes them when it closes. The test then passed 5 of 5 times.

## The rules of 0.7.0

A damaged store moves its state to `damaged/N` and starts empty, but only once half of the voters, rounded up and not counting
itself, are ready and report `raft.has_complete_state`. They intersect every quorum.

Until then, a store whose log is intact is a witness: it votes and stores entries, and has no API listener. If it is elected, it
replicates its log and hands over. Beside a working leader, witnesses count as complete, and are replaced in the order of their
names. A store with a damaged log also counts stores that are not ready, and witnesses without a leader, since their gates await it.
If no peer has a database, such a store moves only its log aside, once half of the voters are witnesses and one has every entry that it has applied.
It also keeps a database whose last entry only witnesses have; with both markers damaged, it then waits for an operator to copy one.
A store that has lost both copies of its snapshot's manifest or of its marker cannot run its log. If no peer is ready or
has its last entry, it waits and logs that; emptying it then resumes main without those entries.

Any store restores a damaged or missing `identity` or snapshot `manifest` from its copy, and resets a damaged `term`, `addresses`, `incarnations` or `lost-stores`. If nothing else
is damaged, it keeps its state.

So main resumes if a majority of the logs and one database are intact. If that database is behind every log, it needs a witness's snapshot, which the witness repairs:

| Damage | Repair |
|---|---|
| The content of an object | In place, from any other store |
| Any other damage or loss of a blob file | A new snapshot. The tables name each lost object, which comes from the file's intact bytes, or from any store's database, snapshot or log |
| A pack or its index | A new snapshot. A walk of main names each lost object, which comes from any store |
| A table of the path history | A new snapshot, which derives it from main |
| Any other table | A new snapshot, merged from its own and another witness's readable records at one log index |

A new snapshot is verified, and needs free space for the database and a quarter more. Damaged tables on every witness can prevent it; see the
limits.

| Condition | The store deletes |
|---|---|
| A snapshot does not fit the disk, or less than the reserve and 320 MiB is free | Each copy in `damaged/` |
| A snapshot does not fit, but it and 320 MiB would without the store's own state | That state. It then starts empty |

A snapshot fits if 1 MiB and the files that its load copies fit too.

A deletion needs a majority of the voters, not counting that store, that are ready and current, pass the checks of `piton verify`, and have
the copy's tip, listed drafts, abandonments and uploads of the last 7 days. If the copy's database is unreadable, its snapshot is compared. The
log segments after the compared state move to `unapplied/N`, usually under 64 MiB; delete them at will, unless stores have differed.

Without that proof the store deletes nothing, logs `the disk lacks space` with the reason, and tries again. Add space, or replace the store.

It still votes, and keeps its data, which may hold the only copy of a land. No store loads a snapshot that lacks its tip, one of its listed
drafts or abandonments, or, unless a collection lies between them, one of its uploads. It reports that in `raft.snapshot_error`.
Other writes that a snapshot lacks may have been collected or never committed. The store loads it, after saving them in `store/database/retained/`: an upload of the
last 7 days as `upload-DIGEST`, and an unapplied log entry as `entry-INDEX-DIGEST`. It logs each file. Delete them at will, unless stores have differed.

## A damaged blame table stopped the store

`SimulatorFaultsTest` once found a store dead after `corrupt store-leader`, and 25 more such faults did not repeat it. That fault flips a byte in 3 of about 35 files, and the bytes that
mattered were a quarter of one file. So the damage was aimed instead: 965 single bytes of a killed store's state, among them every file, each record header of the `MANIFEST`, and the headers
and footers of tables, a blob file and the log. Each was opened in one JVM, in about half a second.

| Outcome of the start | Cases |
|---|---|
| It opens, and finds any damage later | 398 |
| It reports the damage | 536 |
| It reports the damage, and leaves the log locked | 31, all in the block with blame's cursor |

`BlameFollower` read that cursor in its constructor, after the log was open. The failure closed only the database, so the second start, which precedes a discard, exited with
`is in use by another replica`, at every restart. Release 0.6.0 has the same read. The follower's thread reads the cursor anyway, so the constructor's read is gone, and no read follows the opening
of the log. Closing the log after the failure would have left the threads that had started by then, and the read could also fail while the log loaded a snapshot.
`RaftClusterTest` damages each table in turn, and fails with that read.

Afterwards none of 1,145 such starts left the log locked or failed otherwise: 110 on the blame tables, and 1,035 on a state with packs and a snapshot. Of 77 starts of a real process beside two peers,
each with three random bytes flipped, none exited. One was still loading its snapshot at the script's limit of 40 s, on a saturated machine, and took 9 s when repeated.

Wrong guesses: RocksDB's unchecksummed footers, `CURRENT` as invalid UTF-8, a port taken while the store was down, and the minimum interval between two recoveries.
