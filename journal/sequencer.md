# The sequencer

## Problem

Main must take 4,000 to 10,000 lands a second, and "did not land" must stay true for good. Every land needs its own
root, so one thread has to rebase them in order.

## Roofline

A land of one 1 KB file at depth 10 creates 10 trees (about 3 KB), 1.1 KB of log and 26 database records (4.8 KB on
disk, measured). At 10,000 a second that is 11 MB/s of log and 48 MB/s of database writes, and SHA-256 of the trees
takes under 5% of a core. None of these is the limit. Two threads are: the sequencer and each replica's apply thread,
which have 100 µs per land.

## Design

- The request's thread does the whole conflict check against the index, through the applied tip. The sequencer only
  checks an in-memory map of the touches since then, so its check reads nothing from disk whatever the base's age.
- The sequencer never rejects a change. It hands a suspect back once the batches ahead of it have ended, and the
  request's thread checks it again from its own base. So the rule that lists conflicting paths exists once, a conflict's
  cause has always committed, and an aborted batch needs no special case.
- Every rejection is evaluated a second time after a read index. The key is read after the tip, so the rejection holds
  on a prefix of main in which the key is unused, and therefore also for an earlier attempt that is still on its way.
  It costs a rejected land one read index and a second validation.
- The sequencer does not track terms. Each entry names its expected tip, so a batch takes effect only if everything it
  was checked against did. After a failed batch it drains the pipeline and starts again from the applied tip.
- Landing a stack whose lower draft has landed is a conflict. Skipping the landed drafts was considered. It needs a
  draft-to-sequence index and an exception to the conflict rule, and a stack would no longer land whole or not at all.

## Measurements

`LandBenchmark`: three replicas in one JVM, real Raft with TLS and fsync, 30,000 files, one feed reader, no HTTP. The
32-core machine was shared with builds and other load tests, so each row gives the load average, which includes about 10
from the benchmark itself. Single runs of 8 to 12 s.

| Version | Writers | Lands/s | p50 ms | p99 ms | Load |
|---|---|---|---|---|---|
| First | 64 | 4,168 | 14.5 | 31 | 6 |
| First, profiled | 256 | 5,472 | 43.9 | 78 | 8 |
| Changes 1 to 3, 1 batch in flight | 64 | 3,580 | 16.5 | 42 | 21 |
| Changes 1 to 3, 3 in flight | 64 | 5,264 and 6,650 | 11.0 and 8.5 | 33 and 29 | 15 and 26 |
| Changes 1 to 3, 6 in flight | 64 | 4,347 | 13.3 | 39 | 19 |
| Changes 1 to 3, 3 in flight, profiled | 256 | 9,421 | 24.1 | 73 | 22 |
| Changes 1 to 3 | 1 | 409 | 2.4 | 3.7 | 19 |

Swaps equalled batches in every run. The two profiled runs (JFR CPU samples) separate the changes by thread:

1. **Parallel writes.** The apply thread took 115 µs per land, 62 of them inserting records. Trees and history are
   harmless before the tip moves, so three writer threads now insert them (RocksDB's `unordered_write`; without it
   writers queue behind each other), and the leader starts on trees while the entry replicates. The apply thread now
   takes 40 µs, averaged over the three replicas.
2. **A batch takes a third of the lands in progress.** The first version drained the queue, and lands arrive while it
   drains: batches held 51 of 64 writers and 220 of 256, so no two stages ever overlapped, though three batches were
   allowed in flight. Batches now hold 16 of 64.
3. **A shortcut for existing files.** The index seek and the lookups of nine ancestors took 107 µs on the request's
   thread. A path that is a file at the tip and has no later file touch needs one lookup: 38 µs, with the tree walk.
   Validation (32 µs) is skipped for such changes too.

Wrong guesses: that fsync set the latency (on tmpfs, 6,776 a second against 6,650 on disk), and that a deeper pipeline
helps (6 in flight made smaller batches and was no faster). Timing each change alone was attempted at a load average of
75 to 100; rates ranged from 1,584 to 4,417 in no order, so those runs say nothing. [On an idle machine](land-rate.md#rate), change 1 gains
about 12% and keeps followers current, change 2 gains 22%, and change 3 takes the land's p99 from 64 to 44 ms.

## What limited it then

The sequencer takes 54 µs per land, 42 of them editing and encoding trees, which caps main near 18,000 lands a second.
With 64 writers the limit is latency through the chain of threads. Background blame keeps one core busy and derives about
1,000 changesets a second on a freshly imported repository, so it lags at these rates; queries derive what is missing.

Followers are not yet held to the leader's rate. In a 60 s run with 256 writers at a load average of 90 (2,679 lands a
second, p99 399 ms), the two followers ended 4,883 and 8,022 changesets behind, and after a 100 s run a follower's read of
main timed out. RocksDB logged no write stall in that run. A commit needs only a follower's log, and a follower derives
and writes one entry at a time, at about the sequencer's cost. The cure to try is for a follower to delay its
acknowledgements while it has many unapplied entries. [land-rate.md](land-rate.md) continues from here.
