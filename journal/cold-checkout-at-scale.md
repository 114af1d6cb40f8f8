# Cold checkouts of a large repository

## Problem

At 3 million files and 1 million changesets a cold checkout took 1.51 times the small repository's through a region cache, and 1.79
times from the stores ([repository-size.md](repository-size.md)). The limit is 1.5.

## Cause

Jobs have the same file count on both sides, a warm checkout has a ratio of 1.03, and one cold file 1.07 to 1.09. So neither the job nor the
wider directories on its path explain it: the cost is per object. Stores and disk caches looked up a job's objects one at a time,
and the difference is 26 µs a file at a store and 13 µs at a region cache, where the small tip is all in memory.
In `perf` over all kinds of jobs, RocksDB was 6% of the region cache's samples, in memtable and index searches, and 1.4% of the store's.
No single function stood out, so a larger block cache was not tried.

## Change

`SmallSubtrees` reads a subtree of up to 128 files and 1 MiB in the common pool, one task per object, and returns the walk's order.
A store always does so; a cache only when an object is not in memory, so its hot path starts no task. Any failure falls back to the
sequential read, which reports it. `multiGet` was not tried: verification would stay on one thread.

`piton sim scale --stores 1 --samples 100` on one import, on a **shared** machine. Large / small, with the medians in ms:

| Checkout | Before: 1 round, load about 20 | After: 3 rounds, load 40 to 90 |
|---|---|---|
| Through a region cache, p50 | 1.63 (9.9 / 6.1) | 1.45 (9.2 / 6.4); rounds 1.43 to 1.48 |
| p99 | 1.56 | 1.45 |
| From the store, p50 | 1.79 (17.9 / 10.0) | 1.33 (13.8 / 10.4); rounds 1.28 to 1.48 |
| p99 | 1.78 | 1.32 |

Load pulls ratios towards 1, and the builds did not alternate, so the margin at the region cache is not proven. The CPU cost of the
tasks was not measured. Directories with more than 128 files of their own are still read sequentially.

## On an idle machine

One attempt to confirm the gain, at `e330dd2`, gave no figure. Generation, imports, the idle wait and the rounds took 850 s, and a
timeout ended the run during the store's replacement, before it had printed anything. Import in one run and measure in a second.
