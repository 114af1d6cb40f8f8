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
  which on a busy main is always. It still missed the target (2.2 to 2.7 times), and is not built.
- A run on tmpfs, one without snapshots and one with RocksDB's `strict_bytes_per_sync` fell into the overload and show nothing.

## Safety

The unlink and the directory's sync stay on the log's thread and in the same order, so the states after a crash are the same. A file is
truncated only after its deletion is durable, and not if it has another hard link. At most nine files wait, about 288 MiB for about a second.

## What remains

The p99 is 1.9 to 2.7 times the undisturbed one in these runs, whose undisturbed p99 is inflated, so the target is probably still missed on
an idle machine. The p50 doubles, which fits a small land waiting behind a 1 MiB entry. Only smaller entries, or chunks replicated outside the log, would remove that wait.
