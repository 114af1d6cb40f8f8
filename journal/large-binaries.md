# Small lands beside large binaries

## Problem

While 100 MB binaries landed back to back, small lands' p99 was 69 to 109 ms against 8 to 9 undisturbed. The target is twice
the undisturbed p99. The guess was that RocksDB's flushes delayed the log's syncs.

## Cause

Temporary probes printed each log sync, segment deletion, apply and snapshot above 8 ms. Each 128 MiB of log takes a snapshot,
on all stores at about the same index, and compaction then deletes four segments of 32 MiB **on the thread that appends to the
log**. One store deleted them in 18, 24, 15 and 13 ms in a row: 70 ms without an append, about once a second. The file system was
ext4 with `discard`, on one virtual disk for all three stores.

## Options

`piton sim bench --deployment --sections large --duration 4`, cut down to the binary, which was also the warm-up. Each run had a new
cluster of three stores with 1 GiB heaps. **The machine was shared**, so the undisturbed p99 is higher than on an idle one. Runs that
started at a load average above 50 varied from 24 to 356 ms, and are left out.

| Variant | Load average | p99 ms beside the binary | Undisturbed | The binary takes, s |
|---|---|---|---|---|
| Before | 14, 25 | 59, 39 | 13, 13 | 0.9 |
| Unlink at once, close on another thread | 28 | 59 | 13 | 0.9 |
| That, and G1 regions of 4 MiB | 49, 18 | 42, 61 | 14, 14 | 0.8 |
| Those, and uploads paced to under 33 MB/s | 39, 15 | 22, 16 | 7.9, 7.5 | 3.5 |
| Before, alternating with the next row | 13, 13, 15 | 63, 34, 83 | 13, 13, 10 | 0.9 |
| **Unlink at once, truncate by 1 MiB each 4 ms on another thread** | 7, 10, 13 | 23, 31, 38 | 12, 14, 14 | 0.9 to 1.0 |
| That, and pacing | 12 | 12 | 4.7 | 3.6 |

- Closing on another thread gained nothing. The next sync on each store took 20 to 40 ms instead, presumably waiting for the journal commit
  that frees the blocks. Small steps spread that work, and are built (`SpaceReclaimer`).
- With a 1 GiB heap, most young collections were started by humongous allocations. With regions of 4 MiB they were ordinary ones, as frequent
  and as long (4 ms each 120 ms), so the option is not set.
- Pacing also lowers the p50 from 8 ms to the undisturbed 3.5, but makes uploads four times as slow whenever small lands arrive,
  which on a busy main is always. It still missed the target (2.2 to 2.7 times), and was rejected at first.
- A run on tmpfs, one without snapshots and one with RocksDB's `strict_bytes_per_sync` fell into the overload and show nothing.

## Safety

The unlink and the directory's sync stay on the log's thread and in the same order, so the states after a crash are the same. A file is
truncated only after its deletion is durable, and not if it has another hard link. At most nine files wait, about 288 MiB for about a second.

## On an idle machine

The runs above ended at 1.9 to 2.7 times an inflated undisturbed p99. On an idle machine it was 3 to 9 times, so the segments' deletion had been only one cause.
[land-rate.md](land-rate.md#each-change-by-itself) has the method. Probes and a run on tmpfs show two more:

- **The entry ahead.** Even on tmpfs the p50 goes from 2.1 to 4.6 ms and the p99 from 7.8 to 14.4, since the log is never without a 1 MiB entry.
- **The disk.** On ext4 the p99 was 25.6 in the same round. Syncs of 7 to 21 ms overlapped half of the slow lands. Three stores write
  each byte twice to one disk, 600 MB/s in all, and a sync waits for the others' writes too.

| Variant | p99 ms | p50 ms | The binary takes, s |
|---|---|---|---|
| Alone | 5.9, 4.5, 5.4 | 1.9 to 2.3 | |
| Not paced | 50, 36, 47 | 7.9 to 9.1 | 1.0 |
| Not paced, without `SpaceReclaimer` | 68, 63, 37 | 7.3 to 9.0 | 0.9 |
| Paced to 64 MiB/s | 26, 25, 41 | 3.6 to 5.3 | 1.6 |
| **Paced to 32 MiB/s** | 16.3, 20.9, 21.4 | 2.4 to 2.9 | 3.1 |
| That, and RocksDB's writes limited to 200 MiB/s | 13.7, 31.5, 20.9 | 2.3 to 3.4 | 3.1 |

- Pacing is the only large gain, so the earlier decision is reversed: one upload of 3 s is a smaller cost than everyone's lands taking three times as long.
  The timed variant held the shared window. The built one waits outside it, for each upload by itself, so a land with a file of up to 1 MiB is never
  paced, and a busy main is not limited to 32 MiB/s in all. Several large uploads at once therefore disturb as much as one did before.
- Pausing for as long as each entry took, or three times as long, worked too (47, 30, 32 ms against 50, 59, 59, on a slower machine). It would slow an upload most
  when main is busiest, so a fixed rate is built.
- Limiting RocksDB's flushes was a wrong guess again: no gain, and it would cap an import.
- `SpaceReclaimer` won two of these three rounds, one of three more with pauses, and all three on the shared machine. It stays because the stall that it
  removes shows directly: in 3 s, 12 deletions held the log's thread for a median of 19 ms and up to 36, against 0 to 2 deletions above 5 ms with it.

## What remains

The final code has [2.5 to 4.5 times](land-rate.md#the-final-code) the undisturbed p99, so the target is missed on one shared disk. Only smaller entries, or chunks replicated outside the log, would remove the wait behind an entry. Stores with
a disk each were not measured.
