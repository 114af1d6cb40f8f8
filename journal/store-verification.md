# Verifying a store

## Problem

Objects are verified when they are read, but most of history is never read, and nothing checked the indexes. A missing
history record makes the conflict rule accept a change that it must reject. Backups copied such damage with a valid checksum.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Walk every root, with a set of visited objects | The set grows with the repository |
| Check the live database | Lands and collections change it during the scan, and a damaged read stops the store |
| Compare hashes of the replicas | Says that they differ but not which is right, and misses a bug that all share |
| Decode each index record and check it against its changeset | A second implementation of every index format, which misses absent records |
| Replay main on a checkpoint, and rebuild the indexes in a second database | Chosen |

Each changeset is checked only for what it adds to its parent: its blobs, and the trees that applying its files produces.
By induction every checkout is complete, with no visited set. The indexes are rebuilt by the code that writes them, so the
verifier needed one line when history indexing moved to the background. For the same reason it cannot find a bug in that code.

The work runs on platform threads. A virtual thread that never blocks would hold one of a small store's two carriers.

## A million drafts

A store with a million drafts had not been verified after 14 minutes. Nothing was quadratic. At 100,000 drafts, 69% of the profile was
RocksDB's point reads, on one thread. A changeset has about six trees, and each was read three times and parsed twice: for its presence, as
the next changeset's parent, and in the scan of all objects. Every index record was also looked up in both databases.

- The replay keeps the trees that it has just produced, and only lists their ids in the second database. The scan of the objects merges with
  that list, and does not parse a tree that the replay produced.
- Indexes are compared by a merge of two scans, and draft events are replayed 128 to a write.
- Ranges of changesets, drafts and objects are checked on a quarter of the cores.

| Store | Machine | Time | CPU time |
|---|---|---|---|
| 100,000 drafts, 0.8 GB, before | Shared, load average about 50 | Unfinished at a timeout of 200 s | |
| The same, after, on 3 threads | Shared, load average about 80 | 103 s | 93 s |
| 1,225,200 drafts, 1,632,472 changesets, 20.8 million objects, 14 GB on tmpfs, after, on 8 threads | Idle, 32 cores | 163 s | 1,429 s, with the store's compaction and blame |

Each is one run, and the three changes were not timed separately. In the last, the store's resident memory rose from 2.0 to at most 3.0 GiB,
with a heap limit of 1 GiB. Point reads are still 55% of the profile: changesets, index rows, and the parent trees of drafts. Replaying each
draft directly after its base would remove the last kind, but needs the drafts sorted by base, and was not built.

## The first measurement

One run on one thread, on a shared machine with a load average near 150, and a warm page cache. The repository was Apache Maven's:
13,316 changesets, 261,666 objects, a 305 MB database.

| Time | The store's CPU time | Growth of its peak resident memory | Problems |
|---|---|---|---|
| 30 s | 26 s | 143 MiB | 0 |

It has not been run on a database larger than memory. Objects are read in key order, which is random on disk.

`VerificationTest` plants 18 kinds of damaged record and flips bits in both kinds of file.

The run of 163 s, on 14 GB, took 1 GiB of additional memory.
