# Warming the blames of the tip

## Problem

With local reads a region resolves main in a few milliseconds, so a p99 below one round trip needs fewer than 1% of its requests to wait for the central tier.
Which share did?

## Setup

`piton sim run` with 3 stores, 30 packed hosts, 80 ms between regions and the `peak` trace for 60 s (seed 7311, 50 merges/s), on the 30,000-file repository. Heaps
were 1 GiB. A temporary patch logged each request at the six region caches, and whether it went upstream. The machine was shared, at a load average of 60 to 140, and each
build ran once: the counts are reliable, the latencies only roughly. Main was read from the stores in both runs.

| At the region caches | Jobs | Before | After |
|---|---|---|---|
| Blames that went upstream | 990 | 772 (78%) | 0 |
| Fetches of content or a directory that went upstream | 5,892 checkouts and 2,972 files | 25 (0.3%) | 15 (0.2%) |
| Fetches of a path's trees that went upstream | 3,026 merges | 243 | 133 |
| Blame p99, ms | | 648 | 119 |

Fleet runs on 93 hosts agree about objects: the regions missed 50 of 47,000 lookups a second, a restarted cache's warm-up included.

**Checkouts and files were not the problem.** Every miss began at a tree. An event of the feed has the trees of its batch's last changeset only, and about 4% of the
changesets were not last. That predicts 11 misses among the 266 checkouts of a known changeset and 120 among the merges' bases, which matches the second run; the log did not
name the job, so this is an inference. A read of main never returns such a changeset. Feeding every changeset's trees would multiply the feed's bytes when batches are large, and was not built.

**Blame had three causes.**

1. A file's first blame in each cache. With Zipf popularity over 30,000 files, about a third of the blames are first ones even after a minute of the whole peak load.
2. A blame that nobody read for the length of the recent history could no longer be shown to be valid.
3. Deriving a blame after an edit read the changeset of the *previous* edit to find the old content. That changeset is usually old and not cached, so a stampede waited for it.

## Options

| Option | Result |
|---|---|
| Warm only recently or often changed files | Not enough: by the same Zipf estimate, 1% of misses needs about 90% of the files |
| Blames in the feed | Not built. Stores derive them after the land, so the feed would wait, and unchanged files would still be cold |
| One upstream request per file | Not built: 30,000 requests for each cache that starts |
| Touches recorded in each entry by the feed's thread | Not built. It races with loads, and slows the thread that jobs wait for |
| **A background thread with batches of 512** | Chosen |

`BlameWarmer` brings the files that the feed changed to the tip, at most four times a second and for a fifth of the time. In between it scans the tip. When half of the recent history has
passed, it extends the validity of every entry. An entry holds the id of its content, and a derivation reads only local objects, so a blame costs at most one upstream request. A new file's
blame is derived locally too.

## Costs

| For each shared cache | Measured |
|---|---|
| The scan | About 60 requests, in 12 to 13 s from another region |
| Memory | 49 MB by the cache's estimate, or 1.6 KB a file. The budget went from an eighth to a quarter of `cache_memory`, so that this fits a 1 GiB heap |
| Following 340 changed files a second | 2.8 s of CPU time in 60 s |

With local reads, one more run at a load average of 120 had these p99s: small tip checkouts 68 ms, files 33 ms and blames 44 ms. Those jobs write no files.

## At 3 million files

Not measured; these are the bounds. All blames would take about 5 GB, which needs a `cache_memory` of 26 GB. With less, the scan stops at three quarters of the budget, in path order, and
W-TinyLFU then prefers what is read or changed often. The other files' first blames cost one round trip, so the p99 of blames then includes it. A cache has one batch in flight. It follows
no more than 4,096 changed files at a time; past that, as in an import or after a gap in the feed, it does nothing until the rate falls, and then scans again. A response holds at most 4 MiB.

## The cost to lands

Warming lowered the highest land rate. In six alternating runs of 15 s at scale 0.1, `9846a76` landed 9,748 a second (8,752 to 10,345) and `acaddf0` 10,516 (9,266 to 11,206).
CPU time by thread, from one run on a busy machine, showed more work in the warmers and in the followers' request threads. The benchmark rewrites exactly 4,096 files, so the limit above never applied.

Since `f7dae89` the warmer also stops above 2,000 changesets a second, which is 40 times the peak load. On an idle machine at scale 0.3, for 12 s, alternately:

| Version | Lands/s | Median against `acaddf0` |
|---|---|---|
| `a0eaae0` | 9,987, 11,573, 11,126 | 0.96 |
| `acaddf0` | 11,508, 11,634, 11,763 | |
| The parent of `f7dae89` | 9,878, 9,774, 10,396 | 0.85 |
| `f7dae89` | 10,831, 10,402, 10,681 | 0.92 |

The parent ran only the section `lands`, and the others ran it after `container` and `cold`, so their nodes had run longer. The remaining 8% has no known cause.
A comparison with the periodic flush off gave no result: the machine's host was contended, and `acaddf0` itself ranged from 978 to 4,477.
