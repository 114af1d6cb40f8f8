# A failed writeback, a restart and a power loss

## Problem

A log write fails in writeback, for example on a thin-provisioned volume that is full for a moment. The store stops, as it
should. Linux keeps the pages readable and marks them clean. The restarted store read the entry, verified its checksum, synced
the file, which wrote nothing, and acknowledged the entry. After a later power loss the log had a hole before valid records,
which is corruption. On a majority of the stores, the cluster did not start.

The earlier tests filled a disk, where `write` itself fails, or killed processes, where the pages stay dirty. Recovery's sync was
written for the second case.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Truncate the failed write before stopping | A process that is killed before its sync never sees the failure, and the truncation can fail too |
| Evict the pages, or read with `O_DIRECT` | Needs native calls; eviction is only advice, and not every file system has direct I/O |
| Write the whole last segment again | Puts up to 32 MiB of confirmed data under a write to a disk that has just failed |
| Write the last write again, from the verified buffer | Chosen. Each record names the first index of its write, and no write starts before the previous one is confirmed |

## The other files

| File | Finding |
|---|---|
| Term and vote | Overwritten in place, so the same flaw: a vote could be forgotten. Now written at each start |
| Snapshot download | A resumed download synced and verified bytes from the page cache. Writing every file again would cost the whole state on each retry, so a rename marks the confirmed ones |
| Directories | An entry was synced only by the process that created it. A restart could delete the older snapshot while the newer one's rename was not durable. Now synced at each start |
| RocksDB | No change. A table file enters the manifest after its sync, and each open writes a new manifest |
| Checksummed files, saved snapshots, backups | No change: written to a temporary name, synced, then renamed |

## Test

`FailedWritebackTest` preloads a library that traces writes and fails syncs. Its power loss zeroes each byte whose sync failed and
that was not written again. It fails the log, RocksDB's manifest and a table file in turn. Before the fix the store did not start.
