# Git ids and drafts at the rate of lands

## Problem

Lands seemed 13 to 20% slower since stores derive Git ids. At 8,000 one-file lands a second the derivation took a whole core and was 155,000 changesets behind after 28 s, so Git clients were refused. Drafts had never been
measured: they reached 2,500 a second, at a load average of 47.

## Git ids

71% of the thread's time was in RocksDB reads, about 65 for each land of depth 10. It also wrote 35 records for each, where the land itself has 26.

| Option | Verdict |
|---|---|
| Several threads, with the same records | By calculation 170 µs for each land and store in writes alone, beside a follower's 290. It would slow lands |
| Fewer records for each tree | At best a third less |
| No tree records | A partial clone asks any store for a tree by its SHA-1 |
| Commit ids from Git trees that are edited in memory; tree records later | Built |

A commit needs only its root's id: `GitTreeEditor` patches 20 bytes in each directory on the path and hashes it again. Blobs are hashed and recorded in parallel. This runs only more than 32 changesets behind, so an ordinary
land takes the old path. Once lands slow down, the old path records the skipped trees, and checks each root against the editor's. Meanwhile an id list is derived on demand, and a lookup says what its absence must prove: a
push needs no tree records, and only a miss that may be a tree waits for them.

The serial thread now takes 29 µs for each land and the hashing threads 57, and the lag at 11,000 lands a second is 0. That CPU equals the old thread's, so by itself it gains no land rate. Blame took another core of each store
to fall behind and skip, so it pauses above 4,000 lands a second. The two were timed only together.

## Comparing the ids

| Option | Verdict |
|---|---|
| A majority confirms each id before it is served | One more round trip between regions for nearly every fetch, and no ids while a majority derives again |
| Each store compares its newest commit with every voter's, once a second | Built. A wrong id can be served for about 2 s. Drafts and branches are not compared |

The comparison at once reported differences under load, which were false and showed an older bug. A reader may see a prefix of a write, and the buffer kept the watermark at the position of its first update, ahead of later
commits. A request could therefore find the watermark without its commit, and fail. `GitRecordsTest` holds the order.

## Drafts

Each draft is one log entry. A follower's apply thread spent 224 µs on it, and waited for its trees in between. `DraftRun` applies up to 128 consecutive drafts in one write, and derives their trees on four threads: 80 µs.
A run ends at a draft whose id, key or parent is in it, so the records are those of single entries, and the log's format is unchanged.

Letting a follower fall up to 512 small entries behind, instead of 16, gained nothing: 6,306 to 7,186 a second against 6,604 to 7,115. It was dropped.

## Results

`piton sim bench --deployment` with 256 writers, on an idle machine of 32 cores that also ran 3 stores and one cache of each tier, without AOT caches. Each pair of versions alternated three times, for 6 to 10 s after a warm-up.

| Writes a second | Earlier release | 0.7.0 |
|---|---|---|
| Lands, against 0.6.0 | 9,753; 10,583; 9,272 | 10,108; 11,048; 10,380 |
| Lands, against 0.2.0 | 9,337; 12,453; 10,508 | 10,391; 10,552; 10,713 |
| Drafts | | 6,604; 7,115; 7,054 |

The slowest run of 0.6.0 waited 119 s for its virtual processors. The medians of 0.2.0 and 0.7.0 are equal, but 0.7.0 never reached the best run of 0.2.0.

## What the derivation costs a land

A [later comparison](fetch-cost.md#against-earlier-releases) was 9 to 13% below 0.2.0. **The derivation of Git ids explains that gap: it takes 11 to 18% of the saturated rate. One writer's latency is unchanged.**

`119fee7e` got system properties, never merged, that end `GitFollower`'s two loops, `BlameFollower`'s loop and `AuditLog.accept` at once. The lag of the ids confirmed each setting: 0, or every land.
Each run had a new cluster of 3 stores and one cache of each tier, with heaps of 2 GiB and no AOT caches, on an idle machine of 32 cores and `cpu family` 25.
256 writers landed by `POST /v1/land` for 6 s after 8, and then by the release's `sim bench --deployment` for 6 s after 3. In the first three rounds, `--writers 1` ran before them, for 6 s after 8.
Each round had another order. A sixth did not fit in the time.

| Five rounds | 0.2.0 | 0.7.0 | Without Git ids | Also without blame and the audit log |
|---|---|---|---|---|
| SDK, lands/s | 11,689; 11,343; 11,629; 10,969; 10,865 | 6,548; 8,743; 9,576; 10,085; 10,246 | 11,076; 11,703; 12,811; 12,025; 11,478 | 11,435; 11,410; 11,912; 11,608; 11,842 |
| Median | 11,343 | **9,576** | 11,703 | 11,608 |
| Median p99, ms | 50 | 52 | 45 | 47 |
| JSON, lands/s | 13,126; 13,424; 13,673; 12,893; 12,468 | 6,732; 10,956; 12,519; 11,976; 12,090 | 13,521; 12,981; 14,204; 12,474; 13,834 | 14,071; 14,783; 14,672; 12,007; 14,286 |
| Median | 13,126 | **11,976** | 13,521 | 14,286 |
| Median µs of the three stores' CPU for a JSON land | 1,384 | 1,599 | 1,236 | 1,182 |
| One writer's p50, ms | 3.01; 3.07; 3.68 | 4.27; 3.61; 3.39 | 4.41; 3.41; 3.42 | 2.98; 3.09; 2.93 |
| One writer's p99, ms | 9.2; 7.7; 9.4 | 9.0; 8.8; 8.2 | 9.5; 7.8; 8.2 | 7.6; 8.5; 8.2 |

- The derivation lost all ten comparisons. The first round, which began with 0.7.0, waited 138 s for its virtual processors, and the others 4 to 43 s. The two quietest lost 11 and 25% through the SDK, and 12 and 13% through JSON.
- Of its 363 µs, its own threads have 231, the collector 48 and flushes 15. No land waits for it in the code, so it presumably slows the other threads by competing for processors and memory. That was not measured, nor were stores on separate machines.
- Without it, 0.7.0 is 3% above 0.2.0, which is inside the spread. That includes the pause of blame, on which 0.2.0 spends 201 µs.
- Blame and the audit log together have no consistent effect on the rate. One writer's p50 was 0.3 to 1.4 ms lower without them; they were not separated. The request log stayed on.

Not built: pausing the derivation at high rates, as blame does. It should restore the rate, but Git clients would be refused during a burst, which is the problem above.

## What stands between these and 14,400

| µs of CPU for each write | Leader | Follower |
|---|---|---|
| Land | 860: requests and the feed 350, HTTP 95, writers 80, Git ids 90, garbage collection 65, compaction and flushes 80, the sequencer 42 | 380 |
| Draft | 865: requests 320, Git ids 140, HTTP 96, applying 76 | 650 |

- A leader needs 12.4 cores for 14,400 writes a second. No serial thread is saturated: the sequencer would be at 24,000 lands, and the apply thread at 12,500 drafts.
- 256 writers in a closed loop wait 23 ms for a land and 36 ms for a draft, so latency bounds these rates. Whether more writers raise the rate of drafts was not measured.
- The Git ids of drafts take about 400 µs each, on one thread. Above 2,500 drafts a second they fall behind. A fetch of a draft derives it on demand, but a push must prove that its commits are new, and is refused until they catch up.
- Skipped trees are recorded at roughly a tenth of the burst's rate. Until then, a request by SHA-1 for a tree below a root can be refused by a store that has not served its parent. At first that held for roots too, and a clone with `--filter=tree:0` failed during a burst; a root's record was added after the figures above.

## On separate machines

On one machine the stores and the writers share 32 cores and one disk. The question for separate machines: what do five stores of 8 cores sustain, and is the leader's processor the limit?

One run at `19ae0f7b`, without delay between the stores and without other reads: 4,000 writers on four machines, for 90 s from cold JVMs. All 565,806 lands were checked.

| Lands/s | p50, ms | p99 | Longest gap | The leader's cores | The followers' |
|---|---|---|---|---|---|
| 5,996; about 6,600 in the best minute | 632 | 1,950 | 1,013 | 91% busy | 53 to 71% busy; the hypervisor withheld up to 38% |

The leader's processor is the limit, at about 1.1 ms a land. **Git ids ended 165,000 changesets behind,** although they keep up on the 32-core machine, and blame 505,000.
At `2244c3f`, 1,024 writers made 7,321 lands a second with five such stores, and 6,694 with three; with the leader killed, 5,635 and a gap of 600 ms. Machines differ too much between runs to call that a regression.

## The leader's profile has no peak

Samples of a leader's CPU time without its compilers, with 128 writers at a load average of 170 to 190. Lands ran at a few hundred a second, so batches were small and blame ran.

| Percent | Land | Draft |
|---|---|---|
| HTTP/2 and TLS, in and out | 15 | 10 |
| Inserts into RocksDB's write buffers, mostly cache misses in the skip list | 11 | 11 |
| Git ids | 9 | 17 |
| Blame | 12 | |
| Garbage collection | 8 | 7 |
| RocksDB lookups of the base, the key and the last touch | 4 | 6 |
| Compression | 2 | 2 |
| The request log and the audit log | 3 | 1 |
| Decoding the Raft membership, three times for each request; now once for each change | 0.5 | 0.5 |

Eight such cores need 555 µs for each land, half of today's, and no single change gives over a sixth. Not built: one request for many lands from a central cache, which would remove most of the first row, and deriving Git ids on followers only.
A cache of base changesets would save 4% of the benchmark's drafts, but only because they all share one base.

## Beside reads, in three regions

The question for separate machines: when 5,000 clients write as fast as five stores in three regions let them for 5 minutes, what happens to the jobs that read main? Every cache's feed then carries a hundred times the peak's lands.
On one machine the writers, the stores and the jobs would compete for the same cores, which would hide the answer.

One run at `e8ecd7ff`: five stores of 8 cores, 2+2+1 and 80 ms apart, 300,000 files, and 30 hosts with the peak's small jobs. Four machines in the leader's region had 1,250 writers each: two made lands for 360 s, and two drafts for 300 s.

| | Writes/s | Worst minute; best | p50, s | p99 | Checked |
|---|---|---|---|---|---|
| Lands, first machine | 593 | 120; 1,473 | 1.4 | 18 | All 217,012 |
| Lands, second machine | A writer was refused until the benchmark gave up, after 231 s | | | | None |
| Drafts | 675 and 809 | 143 and 179; 1,126 and 1,456 | 1.2 to 1.3 | 11 to 14 | All 453,008 |

| The hosts' jobs, in the host cache | Small checkout: p50; p99, ms | Failed | Land: p50; p99 | Failed |
|---|---|---|---|---|
| Before, just after large jobs | 97; 314 | 0 | 178; 318 | 0 |
| 5,000 writers | 116; 526 | 0 | 1,654; 7,064 | **43%** |
| 3,750 writers, once that machine had stopped | 200; 703 | 0 | 1,758; 4,038 | 2% |

**Reads held, and writes collapsed: 14,400 is missed by a factor of 6 to 7.** With more writers than the 4,096 writes that a leader admits, it [spends its time refusing them](write-overload.md). The hosts' lands had the writers' subject, so they had no share of their own.
The hosts' histories were not checked, since the checker knows only a trace's lands.

Trials on nine machines, each of 80 to 130 s from cold JVMs, settled nothing. The hypervisor withheld between 0 and 48% of the leader's cores, and that decided the result:

| 5,000 writers of lands | Lands/s | Refusals/s | Withheld, % |
|---|---|---|---|
| Unchanged | 1,224; 3,724 | 3,604; 780 | 16; 1 |
| Rejections interleaved with starts | 5,166 | 82 | 0 |
| The benchmark repeats after 1 s instead of 0.5 | 5,846 | 59 | 0 |
| A write's hedge timed from its first attempt | 236 | 3,575 | 48 |
| All three | 1,967; 2,505 | 2,042; 1,999 | 6; 31 |

With half of the writers on drafts, 512 unapplied entries instead of 16, 64 appends in flight, an earlier pause of blame, and no hedges at all gave 1,900 to 2,900 writes a second, against 3,300 unchanged. My guess that hedges caused it was wrong.

**A first attempt was lost to my own diagnosis.** `jcmd Thread.dump_to_file`, repeated six times, crashed four of the five stores, in the snapshot of a virtual thread on JDK 25.0.3. A flight recording did no harm.
