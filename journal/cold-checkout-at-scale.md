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

Commit `fcc45b1`, 32 AMD EPYC cores, `piton sim scale DIR --samples 200 --idle-timeout 150`: 2,972,768 files and 1 million changesets against
29,730 and 10,000, with files of about 100 bytes and 3 stores. One run. Large divided by small at the median, with the range of 3 rounds, and then at p99 of 600 jobs.
Every answer was right.

| Job | Warm host | Cold host | From the stores |
|---|---|---|---|
| Checkout | 1.06 (1.06 to 1.06); 1.03 | 1.41 (1.40 to 1.46); 1.23 | 1.38 (1.37 to 1.42); 1.35 |
| One file | 1.01 (0.99 to 1.03); 0.65 | 1.09 (1.08 to 1.09); 0.76 | 1.39 (1.35 to 1.40); **1.76** |
| Blame | 1.06 (1.05 to 1.06); 0.91 | 1.30 (1.26 to 1.33); 0.94 | **1.83** (1.80 to 1.84); **1.70** |
| Log | 1.06 (1.05 to 1.08); 0.63 | 1.18 (1.17 to 1.19); 1.19 | 1.22 (1.19 to 1.24); 0.94 |
| Merge | 1.10 (1.06 to 1.13); 0.96 | 1.11 (1.08 to 1.13); 0.88 | 1.34 (1.29 to 1.36); 1.21 |

Cold checkouts now meet the limit: 5.5 ms against 3.9 through the region cache, and 9.5 against 6.9 from the stores. At `7ed41cd` they took
7.7 against 5.1, and 16.7 against 9.4.

Two jobs that met it then now miss it, both with no cache between the host and the stores. Blame takes 3.5 ms against 1.9, and one file has a
p99 of 5.1 ms against 2.9. Every median ratio in that column but the checkout's rose, which a lower fixed cost per request would explain. So would a slower
large store; the two were not told apart, and the commits ran on different machines of one type.

The import ran at 2,380 commits/s. A store had 13.2 GB on disk and at most 5.5 GB in memory. Replacing one took 37 s, while 1,233 merges had a p99 of 20 ms.

## What failed

- A first idle run, at `e330dd2`, was ended by a timeout of 850 s before it printed anything. The whole command takes about 930 s.
- A second pass on the same import was to switch the parallel reads off in every other round. A timeout of 206 s ended it too, with a job's error and no figure. The
  gain of this change by itself therefore still rests on the shared machine's runs above.
