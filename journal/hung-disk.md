# A slow or hung disk under virtual threads

## Problem

A native call pins a virtual thread's carrier, and there is one carrier per core. With `pread` hung, a few cold reads took them
all. The handover monitor and `/healthz` were virtual threads too, while Raft's heartbeats, on platform threads, kept the leader.
A disk that was only slow served as many reads at once as the machine has cores. Disk caches had the same flaw.

The earlier test stalled only `fsync`, which platform threads call. It also missed the term's write, which uses `O_DSYNC`.

## Options

One virtual thread reading 2 KB values from blob files in the page cache; four alternating rounds on a shared 32-core machine
with a load average near 100, which inflates the cost of waking a thread.

| Option | Microseconds per read | Outcome |
|---|---|---|
| As before | 6.9 to 8.8 | |
| Always hand off to a platform thread | 136 to 151 | Too slow for reads that hit memory |
| Hand off unless RocksDB's memory has the value | Not measured | Blob files are cached only by the page cache, so most objects would pay the hand-off |
| Keep one carrier free with a semaphore | Not built | Leaves a one-core host no inline read |
| Track each read, and hand off only while reads are slow | 8.3 to 10.3 | Chosen. None of 400,000 reads was handed off |

Reads that began before the disk hung cannot be moved. A watchdog raises the scheduler's parallelism by their number, and does
the same for the common pool, in which small subtrees are read.

## What else the handover needed

- **A signal.** Lands that hang in their preparation commit nothing, so the commit lag stays 0. The age of the oldest read now
  makes a store not ready after 2 s. Conflict checks scan 64 paths at a time, and history queries are exempt, so that a large
  request is not taken for a stall.
- **A status that does not block.** The old leader writes the new term under the library's lock, which status needs. Status is
  now read on another thread, and the last value is served after 1 s.
- **Logging last.** The log file may be on the same disk.

Old RocksDB versions answer a memory-only read of an unopened table file with success and no value. `MemoryReadTest` checks that this one does not.

## Threads that the watchdog did not add

`DiskReadsTest` failed occasionally under load. With 2 to 32 reported processors on 4 cores, its scenario stalled in 45 of 56 rounds.

| Cause | Fix |
|---|---|
| `managedBlock` adds no spare thread while another worker is active, and a worker in a hung native call counts as active. So later reads blocked every added worker | The watchdog counts those reads too |
| A pool activates a thread only for a submission to an empty queue. In 2 rounds no added carrier started | During a stall, each tick submits from a new thread, which selects another queue |

The first guess was that the second cause explained all of it; that fix alone still failed the test. With both, 59 of 60 rounds
started every read within 4 s. The other lacked one read: a pool of one worker grows by one thread for every two ticks.

## Handover to a store that is down, and during a catch-up

The library stops proposals for an election timeout when it starts a transfer. To a paused store that failed with a retryable
error, so the command stalled main again every 6 s. The leader now probes the successor first, and the refusal is final.

The library also refuses a transfer while a new voter catches up. Stopping that voter's replicator looked sufficient, but its
source shows that the change is then never told, unless the voter had caught up. `CatchUps` resets the change under the node's lock instead.
