# The HTTP server and the database

## Problem

Every tier streams answers of up to gigabytes to clients that may be slow, and a store must write objects, indexes and main in one
atomic step. Both libraries were chosen before any code existed. [raft-library.md](raft-library.md) has the third such choice.

## Earlier measurements

These predate this code: short runs on one core of a shared 32-core VM, in which a gap under 2× is a tie.

| Requests/s | 4 KB, HTTP/2 | 2 MB, HTTP/2 | 2 MB, TLS | Proxied 4 KB | Proxied 2 MB |
|---|---|---|---|---|---|
| Jetty 12.1.15, virtual threads | 42,000 | 928 | 352 | 3,500 to 5,000 | 103 to 148 |
| Vert.x 5.2.3 | 100,000 | 572 | 406 | 7,000 to 10,000 | 55 |
| Helidon 4.5.0 | 36,000 | 212 | | 7,000 to 10,000 | 82 |

RocksDB read 95,000 values of 4 KB a second. With blob files it read a quarter slower, and wrote and compacted twice as fast.
No other database was measured.

## Decision

Jetty, because a checkout is one answer of about 2 MB, and a blocking write on a virtual thread is all the back-pressure that it
needs. The price is small requests, at which Vert.x was about twice as fast. RocksDB, for its atomic batches, checksums and
checkpoints, which also serve as Raft snapshots and backups; objects go into blob files ([derived-trees.md](derived-trees.md)).

## What did not work as it came

- 5,000 connections filled a 128 MB heap until Jetty's header cache was disabled, and only HTTP/1.1 worked on a Unix socket.
- Naive proxying was 3 to 18 times slower than serving from memory. [fetch-path-cpu.md](fetch-path-cpu.md) and
  [host-miss-path.md](host-miss-path.md) have the work on both paths.
- Virtual threads are not preempted, so processor overload does not show as running requests
  ([admission-control.md](admission-control.md)).
