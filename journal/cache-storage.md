# The storage of a cache

## Problem

Every figure of 0.6.0 was of a repository that fits in the heap. With 300,000 files, a tenth of the real tip, a region cache served 22 fetches of 300 files per
core-second from its disk, against 1,450 for TLS alone. Each object of about 2 KB cost 160 µs: a probe of RocksDB's memory that threw an exception, a hand-off
to another thread, the lookup again in up to four generations, zstd and SHA-256.

## Roofline

One thread of the 32-core machine, a load average of 40, ext4 on a virtual disk. CPU time, in µs.

| Operation | 2 KB | 64 KB | 640 KB, a whole fetch |
|---|---|---|---|
| `preadv2` from the page cache | 1.2 | 12 | 100 |
| The same from the device | 15 | 32 to 47 | 280 |
| CRC32C | | | 10 |
| SHA-256, without zstd and of the compressed size only | | | 550 |
| A hand-off from a virtual thread to a platform thread and back | 22 to 38 | | |
| AES-GCM; with the socket, in OpenSSL | | | 200; 690 |

| Tier and case | Floor | Bound by |
|---|---|---|
| A region, from the page cache | 0.8 ms for 640 KB, or 1,250 a second | TLS and the socket, 86% |
| A region, from the device in one read | 1.0 ms, or 1,000 a second. Each further read adds 0.04 ms | The same, then the kernel's page allocation |
| The same with a read for each of 381 objects | 16 ms | Reads and hand-offs |
| A warm host, 30,000 files of 200 MB | 0.4 s | zstd. The job's file creation, about 2 s, runs beside it |
| A cold host | 0.65 s | zstd, SHA-256 and TLS |
| A new shared cache | About 230 MB/s a core | zstd and SHA-256 of 1.8 bytes for each byte received. Across 80 ms, 200 MB/s needs 16 MB in flight |

So three things matter, in this order: the number of reads that reach the device, no SHA-256 on a read, and no hand-off for a read that the page cache serves.
A system call for each object is cheap in comparison: 381 of them take 0.5 ms.

## Options

None of the rejected ones was built. Their costs follow from the table above.

| Option | Outcome |
|---|---|
| RocksDB with `multiGet` and one hand-off a batch | Keys are hashes, so neighbors in a walk are scattered in the tables: still 381 reads of the device |
| A file for each small subtree | 100,000 files or more, an `open` for each read, and no lookup of one object without a second copy |
| `mmap` | A fault on a hung disk blocks a thread that the JVM cannot bring to a safepoint, and so the whole node |
| `sendfile` | The JDK has no kernel TLS |
| **Append-only segments of wire frames in walk order, with an index outside the heap** | Chosen |
