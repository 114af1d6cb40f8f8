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

The work runs on a platform thread. A virtual thread that never blocks would hold one of a small store's two carriers.

## Measurement

One run, on a shared machine with a load average near 150, and a warm page cache. The repository was Apache Maven's:
13,316 changesets, 261,666 objects, a 305 MB database.

| Time | The store's CPU time | Growth of its peak resident memory | Problems |
|---|---|---|---|
| 30 s | 26 s | 143 MiB | 0 |

It has not been run on a database larger than memory. Objects are read in key order, which is random on disk.

`VerificationTest` plants 18 kinds of damaged record and flips bits in both kinds of file.
