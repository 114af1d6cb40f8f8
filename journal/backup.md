# Backup, restore and membership commands

## Problem

A backup must be consistent while merges land, incremental, and reachable through any node. The database has no
write-ahead log, and `current/` may hold history records ahead of its tip. A restored cluster would give those
sequences to other changesets, so a copy of the live directory is wrong.

## Options

Only the last was built; the others were rejected by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Replay the feed into an archive | Independent of the store, but the feed has no drafts, uploads or idempotency keys |
| RocksDB's `BackupEngine` | Writes to the store's own file system, and one backup directory assumes one database |
| A request for a listing, then one for each file | Caches fail over between requests, so it needs pinned sessions and checkpoint leases |
| One stream per backup; the client sends the SHA-256 values that it has | Chosen: no state outlives the request, and a cache only copies bytes |

Files are named by SHA-256, since each store numbers its own files, and a store that loses its disk reuses the numbers.
Both sides hash every file on each run. That repairs a damaged backup and needs no cache to invalidate, but makes an
incremental run cost one read of the database. It has not been measured on a database larger than memory.

The store sends the stream's header after the read index and before the checkpoint. A missing quorum is then an error
that fails over, while a long flush does not trip a central cache's 6 s timeout.

## Failure cases that shaped it

- A wrong `PITON_URL` could replace the only backup with an empty cluster's, so another epoch is refused.
- An interrupted restore could leave a cluster that starts empty, so `cluster.json` is written last, and each store's
  state is assembled in a sibling directory and renamed.
- A store that its peers' configurations omit would get no forwarded write as the leader. `store add` therefore takes
  the address from the leader's configuration, which costs a rolling restart before the change.
- The first commit broke the OpenAPI test, which calls every described operation and had no store. It now opens one.

## Measurements

One run each, on a shared 32-core machine with a load average above 40, a warm page cache and a cold JVM for each
command. The repository had 300 MB of random bytes, and the backup passed through a host, a region and a central cache.

| Step | Time | Transferred |
|---|---|---|
| First backup | 4.7 s | 300,137,959 bytes |
| Second backup, no change | 3.1 s | 28,098 bytes |
| Restore of one store (3 stores) | 2.2 to 2.5 s | |

## Later changes

- The rolling restart before `store add` is gone. Sending the new store's URL through the log was the other option, but
  central caches would still have needed the address. Nodes instead reload their peers from the configuration file, with
  the class that already reloaded keys. That also covers new caches and moved stores.
- Raft already reloaded its key store, while `deploy` and the manual asked for a restart. It had one bug: after a failed
  reload it remembered the file's modification time, so `cp` followed by `chown` left the old certificate in use.
- `store remove` of a healthy store, with another one dead, stopped main. The leader now asks the remaining voters first.
- Each store loaded RocksDB twice: once from its data directory, a workaround against leaked temporary files, and once from
  a temporary file all the same (seen in `/proc/PID/maps`). Killed test stores had left 169 files of 17 MB in 20 minutes. The
  distribution now has the library unpacked.
- A store ignored SIGTERM during its start in 4 of 5 tries: the interrupt that asks it to stop was lost, presumably in a library,
  and it served until the shutdown hook gave up a minute later. It now checks for a shutdown before it waits. 7 of 7 tries then exited 0.
- [Verification](store-verification.md) and [the collection of uploads](upload-collection.md) have their own entries.
