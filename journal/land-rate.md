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

## First measurements

All runs had an otherwise idle 32-core machine for the 3 stores and the writers, and passed the benchmark's checks. They
are of `24b1e7d`, "Try the losing sides of the land trade-offs on the faster tree editor", which the next commit reverts.
Its variable `PITON_EXPERIMENT` selects a variant, and without it the code is main's.

### The first five minutes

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

The best minute was not recorded, and the gap left no trace of its cause. [The final run](#five-minutes) looks at both.

### Trade-offs

Three rounds in this order; an empty repository, 256 writers, 6 s after 6 s of warm-up.

| Variant | Lands/s | Highest store lag | Read of main, p99 ms |
|---|---|---|---|
| Commit `a0eaae0` | 11,999, 12,232, 11,500 | 317, 276, 326 | 38, 46, 56 |
| Main | 13,511, 13,030, 13,000 | 78, 298, 117 | 34, 27, 29 |
| One batch in flight | 8,414, 8,760, 8,590 | 137, 142, 128 | 27, 22, 23 |
| Trees in the log | 12,625, 12,688, 12,782 | 370, 447, 429 | 29, 43, 43 |
| Intermediate trees rebuilt on demand | 14,254, 13,431, 13,845 | 191, 258, 333 | 30, 38, 34 |
| Without change 4 | 11,947, 12,738, 12,329 | 125, 207, 213 | 36, 32, 49 |

The pipeline gains 52% and change 4 gains 6%. Rebuilding is 6% faster and smaller, but a read of an old root takes 100
times as long ([derived-trees.md](derived-trees.md)), and reads are the main job. Changes 1 and 2 with the staging of large changes, in one 30 s run each (`800166d` and `41d9649`), took the rate from 8,668 to
10,041 and the lag from 1,740 to 565. That rate was credited to them, wrongly: by themselves, [neither moves it](#each-change-by-itself).

### Large changes

The p99 in ms of 500 small lands a second, while large changes land back to back. "Before" is one run of `800166d`.

| Beside | Before | Three runs | With ZGC on the nodes, one run | The large change takes |
|---|---|---|---|---|
| Nothing | 19.9 (7.1 in another section) | 8.8, 9.3, 7.7 | 8.0 | |
| 5,000 files | 65 | 17.7, 17.5, 18.4 | 18.3 | 0.18 s; before, 0.13 |
| 150,000 files | 880 | 21.1, 19.6, 19.5 | 10.2 | 3.3 s; before, 2.8 |
| 100 MB binary | 115 | 109, 69, 79 | 78 | 1.1 s; before, 0.8 |

The target of twice the usual p99 was missed: narrowly for the files (1.9 to 2.5 times), and by 7 to 12 times the usual for the binary.
[store-collector.md](store-collector.md) and [large-binaries.md](large-binaries.md) follow up on the last two rows.

### Others, one run each

| Measure | Result |
|---|---|
| 16 writers racing on one file (`41d9649`) | One winner in each of 149 races; conflicts p50 3.8 ms, p99 14 ms; other lands' p99 8.2 ms against 6.2 |
| A base 100,000 changesets old (`41d9649`) | p50 2.56 ms against 2.40: 1.07 times |
| The land request across 80 ms, 30 hosts, 50 merges a second | p50 87 ms, p99 119 ms. The whole merge with its reads: p99 274 ms |

## Each change by itself

Commit `30c06bc`, which the next one reverts, has a switch for each change and the script `land-plan`. A file selects the variant while
the stores run, so variants alternate on one warm cluster. The figures are from an earlier form of that commit, before pacing and the
smaller last gap were the defaults. There were three rounds on an otherwise idle 32-core machine, each with new clusters: 2 GiB heaps, an empty
repository, no AOT cache. The second round ran the variants in reverse order. The stores had ZGC, which was then the candidate. Each round ended with
the benchmark's check of every land on that cluster; the short runs that needed a cluster of their own were not checked.

### Rate

256 writers for 3 s. Main ran first, in the middle and last in each round, and its nine runs show the noise.

| Variant | Lands/s | Land p99, ms | Highest store lag | Read of main, p99 ms |
|---|---|---|---|---|
| Main, nine runs | 10,503 (9,686 to 12,390) | 44 (37 to 49) | 91 (70 to 189) | 25 (22 to 35) |
| One batch in flight | 7,064, 6,930, 7,029 | 66, 65, 59 | 64, 64, 64 | 14, 12, 13 |
| A batch takes the whole queue | 8,307, 8,603, 8,616 | 48, 50, 51 | 261, 257, 256 | 26, 25, 23 |
| No writer threads | 9,322, 10,295, 8,911 | 52, 63, 52 | 1,043, 1,673, 724 | 150, 216, 113 |
| No eviction of replaced trees | 9,433, 9,400, 9,855 | 51, 63, 75 | 667, 192, 113 | 55, 57, 94 |
| No shortcut for existing files | 10,001, 9,802, 9,884 | 52, 64, 70 | 65, 85, 141 | 25, 41, 20 |
| No flow control | 10,099, 9,543, 10,401 | 48, 51, 51 | 147, 107, 72 | 29, 30, 23 |
| A follower does not overlap batches | 10,695, 9,996, 10,742 | 43, 49, 40 | 85, 164, 129 | 23, 31, 26 |
| An edit encodes the whole tree | 11,880, 10,126, 11,215 | 35, 47, 42 | 125, 85, 165 | 24, 42, 41 |
| **First 4 s after the warm-up of a new cluster:** main | 10,978, 11,225, 12,090 | 42, 45, 47 | 74, 142, 248 | 30, 32, 29 |
| Without `unordered_write` | 11,415, 11,508, 11,397 | 54, 40, 41 | 144, 270, 127 | 47, 57, 41 |
| Main with the old G1 options | 13,478, 13,468, 13,729 | 47, 39, 47 | 124, 169, 111 | 32, 31, 35 |
| Commit `a0eaae0`, with its own JVM options | 11,792, 11,952, 11,700 | 43, 47, 49 | 462, 1,036, 247 | 103, 151, 46 |

- The pipeline gains 50% and the batch limit 22%. Writer threads and eviction gain about 12% each, close to the noise.
- Writer threads, eviction and `unordered_write` clearly shorten the read of main, by keeping followers current. The shortcut shortens
  the land's p99.
- The tree editor's 6%, measured above on separate clusters, is below the noise of these shorter runs.
- Flow control and the follower's overlap do nothing here, because a healthy follower keeps up. They were timed again where they should matter:

| Situation | With the change | Without it |
|---|---|---|
| Flow control, with both followers sleeping for twice the time of each apply: highest lag in 3 s | 910, 687, 591 | 15,940, 17,412, 12,869, and growing |
| The same: read of main, p99 ms | 315, 244, 212 | 1,646, 1,671, 1,275 |
| The same: lands/s | 7,173, 7,350, 6,909 | 15,442, 15,404, 14,598 |
| Overlap: changesets/s of a follower that catches up after a stall of 2 s; tuned G1, and the machine's host was contended | 29,282, 26,089, 25,048 | 17,437, 15,952, 15,011 |

So both stay. With 13,000 lands a second arriving, the overlap makes a backlog shrink about four times as fast.

### Large changes

The p99 in ms of 500 small lands a second, for 3 s or one change. Alone they had 5.9, 4.5 and 5.4 at the end of each round. Early in a round, right
after the warm-up, they had 10 to 33 under every collector; presumably the compilers were still at work.

| Variant | Beside 5,000 files | Beside 150,000 files | Beside a 100 MB binary |
|---|---|---|---|
| Commit `a0eaae0` | 64, 60, 66 | 618, 599, 737 | 131, 110, 144 |
| Main before the last two rows | 13.7, 11.5, 16.9 | 12.1, 17.4, 15.7 | 50, 36, 47 |
| Trees are not staged | 62, 62, 50 | 606, 696, 698 | |
| History is written before main moves | 41, 32, 43 | 420, 355, 429 | |
| Uploads do not yield | 33, 31, 37 | 145, 119, 226 | 66, 59, 57 |
| Snapshots pause applying | | | 47, 62, 55 |
| No `SpaceReclaimer` | | | 68, 63, 37 |
| Yielding entries of 64 objects instead of 256 (not built) | 11.8, 16.8, 15.2 | | |
| **A last gap of 8 files instead of 64** | 12.4, 11.7, 11.3 | | |
| **Uploads paced to 32 MiB/s** | | | 16.3, 20.9, 21.4 |

- Staging, deferred history and yielding are each needed: without any one, the other two leave 2 to 45 times the p99. They cost the large
  change time: 150,000 files take 3.7 s against `a0eaae0`'s 2.1, nearly all of it from yielding.
- Unpaused snapshots and `SpaceReclaimer` gain 15 and 25% at the median, with overlapping ranges. The first is also less code than pausing. The second is
  the weakest change kept; [large-binaries.md](large-binaries.md#on-an-idle-machine) says why it stays.
- The smaller gap gains little in p99, and takes the maximum from 21 to 26 ms down to 16 to 18. A wrong guess: single runs had shown 20 against 12 ms, but there the
  larger gap always ran first, and three rounds on a slower machine showed no difference. What remains beside 5,000 files is spread
  out: a small land waits for an upload entry's sync and apply, and no one step exceeds a few ms.

### Two traps

- The first touch of a page costs a new virtual machine far more than later ones: writing 48 GB to memory took 14 s, and then 3 s. A 1 MiB append to the
  log took 6 ms in `write` alone on a machine's first cluster, and rarely on later ones. The rounds above touch the memory first.
- One set of runs, on the final defaults, is void for latency: the virtual CPUs waited 524 s for their host in 175 s, and small lands alone had a p99 of up to 153 ms.

## A slow minority

Flow control does not bound one follower of three, so its apply thread was stopped for 30 s, in a 1 GiB heap, while 100 MB binaries and 500
small lands a second landed. Its live heap rose from 19 to 246 MiB and stayed there, because SOFAJRaft refuses appends once 256 MiB of entries are
unapplied. Released, it was back at 19 MiB in the next sample, about 5 s later, and every land then checked out against all three stores. `FlowControlTest` holds the bound,
and that such a follower confirms no read.

## The final code

Commit `fcc45b1` without its AOT caches, on the idle machine, after touching 90 GB of its memory. Every check passed.

### Five minutes

`piton sim bench --scale 0.1 --sections lands --land-duration 300`, with 256 writers, one run:

| Measure | Result |
|---|---|
| Lands/s | 10,332, which is 3.3 times the Git queue's 3,151 in its 8 s |
| Best minute; worst minute | 12,075; 8,738 |
| Slowest 10 s; slowest second; longest gap | 3,758; 150; 880 ms |
| Land p50, p99 | 20 ms, 91 ms |
| Lands found once, with their trees checked | 3,191,445 |
| Compare-and-swaps, batches | 53,615, 53,615 |
| Database bytes per land | 4,953 |
| Highest lag in changesets: stores, region cache; blame at the end | 399, 3,164; 99,999 |
| Read of main on all stores, p99 | 34 ms, none failed |

It differs from the first five minutes in writers and touched memory too, so the higher mean is no gain of the code. Its tail is worse.

**The gap recurred, and the evidence points to the disk.** A store now logs each append that takes 250 ms. Between 39 and 54 s, one store logged
eight, of 273 to 577 ms, for one to three entries each. No JVM had a pause above 80 ms, RocksDB logged no write stall, and a separate process that slept for 10 ms
at a time was never 100 ms late. Only the first eight warnings were kept, so the longest gap, at 296 s, is attributed by elimination. The three
stores share one virtual disk, so when it stalls there is no healthy majority to commit on.

### Large changes

`piton sim bench --scale 0.01 --sections large --duration 4`, three runs, each on a new cluster:

| Beside | Small lands' p99, ms | Times the p99 alone | p50, ms | The large change takes, s |
|---|---|---|---|---|
| Nothing | 7.5, 7.8, 7.1 | | 2.2 | |
| 5,000 files | 17.5, 15.5, 16.1 | 2.3, 2.0, 2.3 | 3.3 | 0.2 |
| 150,000 files | 18.7, 15.2, 15.5 | 2.5, 1.9, 2.2 | 3.0 | 3.6 |
| 100 MB binary | 18.6, 22.0, 32.3 | 2.5, 2.8, 4.5 | 2.8 | 3.1 |

The target of twice is still missed in all three, narrowly for the files. `a0eaae0` had about 64, 618 and 131 ms.

## What limits it now

The latency of the chain of threads, on a machine that is nearly full. 200 s into the final run the 32 cores were 81% busy, and no serial thread was near its limit:

| Threads | Leader, % of a core | Each follower |
|---|---|---|
| Sequencer; a follower's apply thread | 32 | 25 |
| Requests, and HTTP | 326 | 24 to 33 |
| Compaction | 250 | 181 to 210 |
| Blame | 79 | 92 |
| Writer threads | 65 | 65 |
| Garbage collection | 38 | 17 |
| Flushes | 22 | 21 |

The stores took about 17 cores, and the writers and caches the rest. Compaction is the largest cost of a follower, and it grows with the database, since
a land's 10 trees, blob and changeset have random keys. The worst seconds are stalls of the one disk. Less compaction, for example with a tiered
style for the objects, is what to try next. The first five minutes, with 192 writers, had the sequencer 47% busy and compaction at 1.6 to 2.3 cores.

## At version 0.2.0

`piton sim bench` on an idle machine with 32 AMD EPYC cores. [The manual](../docs/performance.md#one-machine) has the later rate.

| Measure | Piton | In the same run | Commit |
|---|---|---|---|
| Lands/s for 12 s, 3 stores on one disk, 256 writers, scale 0.3 | 10,681 (10,402 to 10,831), with a p99 of 47 ms | `git fast-import` queue 2,960 | `f7dae89` |
