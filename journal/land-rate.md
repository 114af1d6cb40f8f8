# Holding the land rate

## Problem

Main took over 10,000 lands a second for 8 s, but nothing held the rest of the system to that rate. On a shared machine,
followers fell thousands of changesets behind and their reads of main timed out. Blame fell behind by 6,000 changesets
each second. The benchmark checked the list of changesets and the last tree, and none of the trees before it.

## Roofline

For one land of a 1 KB file at depth 10, on each of three replicas:

| Resource | Per land | At 10,000 a second | Ceiling in lands/s |
|---|---|---|---|
| SHA-256 of 10 trees, a blob and a changeset, at 1.2 GB/s | 4.3 KB, 4 µs | 4% of a core | 280,000 |
| Log, and the leader's network for each follower | 1.1 KB | 11 MB/s | 120,000 on one stream of 135 MB/s |
| Syncs of the log, 0.25 ms each | One for about 60 lands | 170 a second | Not a limit, since batches grow |
| Database inserts, on 3 writer threads | 26 records, 85 µs | 0.85 cores | 35,000 |
| Flushes and compaction | About 5 KB written once, and its keys again; 150 µs | 1.5 cores | About 40,000 on 6 threads |
| HTTP and preparation on the leader, in parallel | 430 µs | 4.3 cores | 2,300 for each core |
| A follower's apply thread | 53 µs | 53% of a core | 19,000 |
| **The sequencer** | 62 to 72 µs | 62 to 72% of a core | **14,000 to 16,000** |

The CPU rows are thread times from `top` during the first runs below, before the change to the tree editor.

## Changes

1. **A follower overlaps batches.** It used to derive a batch's trees, wait for their writes and then write the tip. Now the
   writers finish one batch while the apply thread derives the next.
2. **Flow control.** A follower delays its acknowledgements while more than 16 committed entries are unapplied. That binds
   the leader to a majority. Throttling on the slowest follower was considered and not built: it would let one sick
   machine slow main, and readers can already leave a store that lags.
3. **Snapshots do not pause applying.** See [staging.md](staging.md).
4. **An edit copies the unchanged entries' bytes.** A profile of the tree editor alone put 8% of its time in SHA-256, and most
   in cache misses: an entry is six objects, and every edit of a directory followed the references of all its entries three
   times. A tree that an edit creates now keeps its encoding and totals. On a shared machine the editor went from about
   30 to 22 µs of CPU per land.
5. **Blame's backlog is at most 100,000 changesets.** Deriving costs ten times a land, so only slowing lands tenfold or
   dropping work can bound it. It skips the oldest. That bounds the scheduled work, not the underived versions: a file's next
   change or first query still derives all of its missing ones.

The feed needed no change. A region cache stayed within 2,627 changesets with 256 writers, and with 768 it fell 20,000
behind and skipped, as designed.

A wrong guess: that more writers would raise the rate, since 256 writers at 24 ms each look bound by latency. With 768 the
rate was the same (10,239 against 10,041) and the latency three times as long.

## Measurements

All runs had an otherwise idle 32-core machine for the 3 stores and the writers, and passed the benchmark's checks. They
are of `24b1e7d`, "Try the losing sides of the land trade-offs on the faster tree editor", which the next commit reverts.
Its variable `PITON_EXPERIMENT` selects a variant, and without it the code is main's.

### Five minutes

`piton sim bench --scale 0.1 --sections lands --writers 192 --land-duration 300`, one run:

| Measure | Result |
|---|---|
| Lands/s | 9,844, which is 3.4 times the Git queue's 2,885 in its 8 s |
| Slowest 10 s; slowest second; longest gap | 6,976; 2,703; 575 ms |
| Land p50, p99 | 17 ms, 47 ms |
| Lands found once, with their trees checked | 3,010,157 |
| Compare-and-swaps, batches | 70,304, 70,304 |
| Database bytes per land | 4,653 |
| Highest lag in changesets: stores, region cache; blame at the end | 330, 3,232; 100,039 |
| Read of main on all stores, p99 | 28 ms, none failed |

The best minute was not recorded, so 10,000 for a minute is not shown. The gap of 575 ms is unexplained.

### Trade-offs

Three rounds in this order; an empty repository, 256 writers, 6 s after 6 s of warm-up.

| Variant | Lands/s | Highest store lag | Read of main, p99 ms |
|---|---|---|---|
| The tag `baseline` | 11,999, 12,232, 11,500 | 317, 276, 326 | 38, 46, 56 |
| Main | 13,511, 13,030, 13,000 | 78, 298, 117 | 34, 27, 29 |
| One batch in flight | 8,414, 8,760, 8,590 | 137, 142, 128 | 27, 22, 23 |
| Trees in the log | 12,625, 12,688, 12,782 | 370, 447, 429 | 29, 43, 43 |
| Intermediate trees rebuilt on demand | 14,254, 13,431, 13,845 | 191, 258, 333 | 30, 38, 34 |
| Without change 4 | 11,947, 12,738, 12,329 | 125, 207, 213 | 36, 32, 49 |

The pipeline gains 52% and change 4 gains 6%. Rebuilding is 6% faster and smaller, but a read of an old root takes 100
times as long ([derived-trees.md](derived-trees.md)), and reads are the main job. Changes 1 to 3 have switches but were not timed
by themselves. Changes 1 and 2 with the staging of large changes, in one 30 s run each (`800166d` and `41d9649`), took the rate from 8,668 to 10,041 and the lag from
1,740 to 565.

### Large changes

The p99 in ms of 500 small lands a second, while large changes land back to back. "Before" is one run of `800166d`.

| Beside | Before | Three runs | With ZGC on the nodes, one run | The large change takes |
|---|---|---|---|---|
| Nothing | 19.9 (7.1 in another section) | 8.8, 9.3, 7.7 | 8.0 | |
| 5,000 files | 65 | 17.7, 17.5, 18.4 | 18.3 | 0.18 s; before, 0.13 |
| 150,000 files | 880 | 21.1, 19.6, 19.5 | 10.2 | 3.3 s; before, 2.8 |
| 100 MB binary | 115 | 109, 69, 79 | 78 | 1.1 s; before, 0.8 |

The target of twice the usual p99 is missed: narrowly for the files (1.9 to 2.5 times), and by 7 to 12 times the usual for the binary.
What remains at 150,000 files goes away with ZGC, whose cost in rate was not measured. For the binary, the guess was that
three stores' flushes delay the log's syncs. The largest stall was the deletion of log segments; see [large-binaries.md](large-binaries.md).

### Others, one run each

| Measure | Result |
|---|---|
| 16 writers racing on one file (`41d9649`) | One winner in each of 149 races; conflicts p50 3.8 ms, p99 14 ms; other lands' p99 8.2 ms against 6.2 |
| A base 100,000 changesets old (`41d9649`) | p50 2.56 ms against 2.40: 1.07 times |
| The land request across 80 ms, 30 hosts, 50 merges a second | p50 87 ms, p99 119 ms. The whole merge with its reads: p99 274 ms |

## What limits it now

With 192 writers, the latency of the chain of threads: 200 s into the long run the sequencer was 47% busy (48 µs per land,
a ceiling near 21,000), and a follower's apply thread 39%. The rate is lower on a large database than on an empty one, and
compaction then takes 1.6 to 2.3 cores on each store, so that is where to look next.
