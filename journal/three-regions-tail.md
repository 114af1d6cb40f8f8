# The tail of a read of main, and lands after a heal

[The run on 500 machines](where-the-time-goes.md) left two figures unexplained. Both were in its request logs, which record each request's wait by cause.

## Reads of main: 161 ms at p99, against 89

The suspects were batching, a store's apply lag, a collector's pause, and the feed of a large changeset. Grouping 47,000 single-file reads by region and by 50 ms showed another cause.

| Wait for main, in seconds 30 to 90 | p50; p99, ms | Episodes of slow reads | p99 outside them |
|---|---|---|---|
| The leader's region | 92; 131 | 3, of 100 to 350 ms | 125 |
| Region 1 | 95; 154 | 8, six of them 300 ms long | 133 |
| Region 2 | 94; 152 | 8, of 200 to 300 ms | 130 |

An episode slowed a whole region to at most two round trips. A large land would slow all regions at once, as three of 280 files did once, but most episodes hit one region. A pause would not stop at two round trips.
This is the stall that [region caches once had](far-tail.md#a-connection-that-stalls): every 10 s, BBR may allow a connection only 4 packets in flight for 200 ms and a round trip. A follower's read needs the leader's report, which had one
connection. The leader's own read needs any one of three distant stores, and so escaped.

| Option | Decision |
|---|---|
| Send each request on two connections | No: a fifth message for each round, and rounds are most of a store's processor time |
| Return the tip at the read index, or apply before the commit | Not built: the data does not blame the apply |
| Overlapping rounds alternate between two connections, and a confirmed round completes the earlier ones | Built. It adds no message, and no clock: the later round's requests were sent after those reads began. `OTHER_READ` in `spec/` checks this, and finds a stale read if an earlier round may complete a later one |

A proxy cannot show this, so three network namespaces were joined by `tun` devices and a program that delays each packet by 40 ms. Through them, a bare echo of 600 requests a second, three runs of 60 s side by side:

| Connections | p50, ms | p99 | p99.9 |
|---|---|---|---|
| One with BBR | 81 | 122 to 126 | 153 to 154 |
| One with Reno | 81 | 87 | 93 to 95 |
| Two with BBR, alternating | 81 | 87 to 88 | 94 to 133 |

## Lands: 0.7 to 1.7 s for five seconds after a heal

**Wrong guesses:** TCP's retransmission backoff, and leadership returning to stores that were still behind. The stores reached each other within two seconds of the heal, and leadership did not move again before the run ended.

The lands waited in the new leader's admission queue, up to 670 of them, and then mostly took 1 to 5 ms: they were repeats. That store had 4 cores, and was 80 to 90% busy with its region's reads of main, blame, and the returning stores and feeds.
The cut-off region's 10 s of lands arrived at once. Each land that was then late was hedged at three tiers, and a central cache's hedge went to a follower, which forwarded it to the same leader.
The leader got 1,540 requests in four seconds, for about 200 new lands and 170 delayed ones.

A write is now hedged away from a leader only if that leader's probe is overdue, or another store reports that it leads. The hedges of hosts and region caches remain, since they avoid a slow cache.
Merging repeats at the leader would save little: they already wait for the first attempt, and the cost is the request itself.

## A store's processor time

The profile of the first rehearsal was half blame, and most of that decoded a page of 64 KiB of an imported changeset, with its 550 paths, to find one file. The cache held 64 pages, and that repository has about 550.
`FileListPage` keeps a page encoded, with each file's offset, and its cache is 1/32 of the heap. A lookup that misses it takes 104 to 114 µs instead of 257 to 320, in three alternating runs; decompression and the hash remain.
A region cache's blame uses the same class. Storing each version's blob in its blame record would avoid the lookup, but would make every store derive all blame again.

With 500 reads of main a second, blame was not the largest part. A follower at 50 lands a second took 0.80 cores:

| Work | Share |
|---|---|
| Requests, mostly reads of main: HTTP, their threads and timers | 37% |
| Reads of main and heartbeats: Raft's transport | 26% |
| Git ids; blame | 11%; 8% |
| Compaction and flushes; applying and the log | 7%; 6% |

Nearly all of the first two is waking threads. A read woke three times to look for a new leader, with a timer and an exception each; it now first waits for two round trips. An idle store takes 0.04 cores, for heartbeats and the samples of its round trips.

## All of these together

The same namespaces on an idle machine: 2+2+1 stores on 3 cores each, and one cache of each tier in each region. Each region reads main 600 times a second, and 50 merges a second land on 9,000 files.
After 36 s, the leader's region loses all packets for 9 s. The versions alternated three times; the first four rows are from before the cut.

| | Before | After |
|---|---|---|
| Read of main in a follower's region, p99, ms | 104 to 139 | 94 to 97 |
| The same, p99.9 | 148 to 159 | 99 to 115 |
| Read of main in the leader's region, p99 | 93 to 108 | 94 to 96 |
| Cores: the leader; a follower that serves reads; one that serves none | 1.11 to 1.26; 0.92 to 1.03; 0.53 to 0.59 | 1.05 to 1.11; 0.84 to 0.87; 0.51 to 0.55 |
| Median land of the healed region, ms, if due in the first second | 763 to 1,026 | 413 to 914 |
| In the second | 186 to 348 | 280 to 319 |
| In the third; normally about 180 | 194, 201 and 1,121 | 186 to 197 |
| Land requests at the leader, in the first three seconds | 291 to 339 | 308 to 348 |

The request threads of a follower that serves reads went from 0.28 to 0.31 cores to 0.17, which is the first wait's gain by itself. This repository's pages fit either cache.

**The rule for hedges shows no gain here.** This leader had idle cores, and no cache had a second one to hedge to, so the five seconds did not occur with either version. Only a run on many machines can show that they are gone.
The healed region's lands are normal after about 2 s, where 1.5 are required. [With jobs it takes longer](heal-of-a-region.md).
