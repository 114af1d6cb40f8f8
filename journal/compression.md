# Compressing each object alone, against a dictionary or a stream

## Problem

The median file is 3 KB, so a zstd frame per object finds little to repeat. A shared dictionary or one stream per answer
should send fewer bytes. The question is what each costs at the tiers that only pass objects on.

## The designs in a running cluster

The alternatives are in `c74dfe4`, "Try a shared dictionary and a stream per fetch answer", which the next commit reverts. They were
measured on top of `91759c9`, and rebased afterwards. The property `piton.compression` selects one. The zstd level is 3.

| Design | Stores, feed and upper caches | A fetch answer from region cache to host | Host cache |
|---|---|---|---|
| **`alone`** | One frame per object | Those frames, copied | The same frames |
| `dictionary` | One frame per object, against a 112 KiB dictionary that each process reads from a file | Those frames, copied | The same frames |
| `stream` | As `alone` | The region decompresses each object into one zstd stream, with pooled contexts | Compresses each object again |
| `stream-raw` | As `alone` | As `stream` | Holds objects uncompressed |

The repository is Apache Maven at `63b9492b1e`: 13,316 commits, and 10,590 files of 31.8 MB at the tip. They compress to 13.1 MB alone, and
to 8.5 MB with the dictionary, which is trained on the revision 1,000 commits earlier. Each host caches 1.31 MB in every design.

```sh
java -cp zstd-jni.jar scripts/TrainDictionary.java old-checkout tip-checkout maven.dict
piton sim generate load --repository maven.git --seed $SEED --hosts 6 --job-rate 0.5 --merge-rate 3 --traces peak --duration 90
PITON_JAVA_OPTIONS=-Xmx2g JAVA_TOOL_OPTIONS="-XX:ActiveProcessorCount=2 -Dpiton.compression=$DESIGN \
  -Dpiton.dictionary=$PWD/maven.dict -Dpiton.hostCacheBytes=1310000" piton sim run --repository maven.git \
  --trace load/peak.jsonl --stores 1 --centrals 1 --region-caches 1 --warm-up 24 --report report.json
```

Seeds 1, 2 and 3 have 930, 867 and 888 checkouts, about 450 files, 150 blames and 240 lands, with Zipf popularity and a stampede every
10 s. Two of the three regions are 80 ms from the store. The machine was shared, at load averages of 66 to 302, so the designs ran
each trace at the same time, each on its own cluster. Every answer was checked: no run in the tables had an error or broke a promise.

Jobs are in-process and write no files. The experiment disables the simulator's shared object pool, so every host decompresses and
hashes all that it receives. Hosts, jobs and the delay proxies share one process, and have one CPU figure. CPU times include JIT compilation and
the scraping of metrics, a fixed cost that is a large share at this rate: compare differences, not ratios.

## Results

| Seeds 1, 2, 3 | **Alone** | Dictionary | Stream | Uncompressed host cache, seeds 2, 3 |
|---|---|---|---|---|
| From region caches, MB | 402, 361, 433 | 313, 277, 329 | 271, 247, 289 | 266, 313 |
| Between regions, MB | 20.0, 14.3, 19.0 | 18.2, 13.1, 17.3 | 19.9, 14.3, 19.0 | 14.3, 19.0 |
| Host hit rate, % of objects | 20.5, 20.5, 18.4 | 23.1, 23.2, 21.7 | 20.6, 20.7, 18.2 | 12.1, 9.8 |
| Requests from hosts | 4,391, 3,914, 4,164 | 4,374, 3,934, 4,194 | 4,372, 3,893, 4,184 | 3,896, 4,123 |
| CPU of the store, s | 8.3, 7.6, 8.2 | 8.9, 8.5, 8.1 | 8.2, 8.1, 8.4 | 8.7, 7.7 |
| CPU of the central cache, s | 7.3, 7.5, 7.6 | 7.7, 8.0, 7.3 | 7.3, 7.8, 7.5 | 6.9, 7.6 |
| CPU of the three region caches, s | 19.5, 20.0, 19.3 | 20.0, 20.7, 18.9 | 30.5, 30.1, 29.2 | 30.9, 30.3 |
| CPU of hosts and jobs, s | 33.1, 31.1, 33.8 | 33.4, 32.4, 31.0 | 41.7, 42.0, 42.5 | 31.0, 32.9 |
| Checkout p50, ms | 98, 98, 90 | 98, 99, 90 | 110, 115, 91 | 115, 90 |
| Checkout p50 in the store's region, ms | 34, 31, 18 | 32, 36, 18 | 62, 72, 41 | |
| Checkout p99, ms | 200, 198, 125 | 246, 217, 142 | 424, 1,256, 201 | 388, 155 |
| File p99, ms | 194, 182, 120 | 193, 189, 126 | 362, 1,267, 140 | 376, 140 |

Checkout latencies are of reads of main with up to 500 files, except that the row for one region has all checkouts. The tails mostly show the wait for
a core: the load generator started 1% of the jobs 11 to 45 ms late for the first two designs, and 31 to 209 ms late for `stream`.

A tenth of Maven's tip is only about three checkouts, hence the low hit rate. Seed 1 therefore ran once more with 5.24 MB, 40% of the tip, at load
averages of 52 to 86.

| Host cache of 40%, one run | **Alone** | Dictionary | Stream |
|---|---|---|---|
| From region caches, MB | 255 | 173 | 177 |
| Host hit rate, % | 46.3 | 52.7 | 46.4 |
| Requests from hosts | 4,154 | 4,121 | 4,158 |
| CPU of the region caches; of hosts and jobs, s | 19.0; 30.6 | 18.6; 30.8 | 24.3; 35.7 |
| Checkout p50; p99, ms | 87; 109 | 87; 106 | 87; 124 |

Two attempts failed. In the first the properties were in `PITON_JAVA_OPTIONS`, which the simulator does not pass to nodes, and the store refused
the import with "Dictionary mismatch". The second ran 93 jobs/s per design on six shared cores. All three designs timed out, with no wrong answer.

## The designs as codecs

`scripts/CompareCompression.java` in `7687bee`, "Try the losing sides of four cache trade-offs", codes every file of up to 1 MiB
in each design and checks the round trip. Times are thread CPU time over
three alternating rounds after a warm-up round, on a shared machine. The level is 3 unless stated. A checkout is 300 files in path order.

The 112 KiB dictionary is trained on other data than it codes: Apache Maven 1,000 commits earlier, the JDK's `java.desktop`, and the
generated repository 250 commits earlier. Many files are unchanged in the first and the last.

| KB per 300 files | Maven, 10,494 files | JDK 25 `java.base`, 3,400 | Generated, 29,944 |
|---|---|---|---|
| Uncompressed | 909 | 4,585 | 2,769 |
| **Alone** | 375 | 1,173 | 1,145 |
| Alone, level 9 | 364 | 1,078 | 1,120 |
| Dictionary | 244 | 922 | 1,044 |
| Stream of a checkout | 183 | 760 | 1,038 |
| The same at level 1 | 222 | 848 | 1,057 |
| Streams of 3 unrelated files, as in a small miss | 330 | 1,023 | 1,092 |

| CPU ms per 300 files: compress; decompress | Maven | JDK | Generated |
|---|---|---|---|
| **Alone** | 5.5 to 6.2; 1.8 to 1.9 | 25 to 28; 7.0 to 7.7 | 11 to 14; 3.5 to 4.3 |
| Alone, level 9 | 23 to 25; 1.8 to 1.9 | 117 to 126; 6.4 to 7.0 | 59 to 65; 3.4 to 3.9 |
| Dictionary | 4.5 to 5.8; 1.3 to 1.6 | 27 to 28; 8.2 to 8.3 | 12 to 15; 4.2 to 5.0 |
| Stream | 3.3 to 4.2; 0.6 to 0.7 | 21 to 22; 4.6 to 5.7 | 12 to 15; 2.7 to 3.1 |
| Stream at level 1 | 1.8 to 2.2; 0.5 to 0.7 | 14 to 15; 4.4 to 4.6 | 6.4 to 9.2; 1.8 to 3.0 |
| SHA-256, in every design | 0.7 | 3.5 | 2.2 |

## Decision

The decision from the codecs stands: each object stays compressed alone.

- **The stream loses.** It saves 32 to 33% of the bytes from region caches and none between regions. It adds 11 to 12 ms of region CPU time
  per checkout, where the goal is 1 ms in all, and 9 to 13 ms on the host. It had the worst p99 in every run, and it doubles the median
  where no 80 ms read of main hides the fetch. An uncompressed host cache removes the host's cost, but not the region's, and loses 41 to 47% of the hits. No byte of
  an answer is reusable for another selection, and caching compressed answers would help only until the next land under their paths.
- **The dictionary is a real gain that is not needed yet.** It saves 22 to 24% of the bytes from region caches, or 32% with the larger host cache,
  and 8 to 9% between regions. It adds 3 points of hit rate, or 6. But it saves no request and no measurable CPU time, and no latency: its p99 was
  17 to 46 ms higher in three runs, and 3 ms lower in the least loaded. And a dictionary is permanent state, which the experiment
  left out. Every node and SDK client needs it before its first object, and 112 KiB is far more than a small file; a backup must hold every
  version; and a new repository has nothing to train on.
- Loopback has no bandwidth limit, so these runs cannot show what bytes cost on a saturated link. Ids hash the uncompressed bytes and each object has a
  codec byte, so a later release can add a dictionary without changing an id. Do that when a region cache's network or the store's disk is the limit.
- Level 9 saves 2 to 8% for four to five times the CPU time on the land path.

## Wrong guesses

- The codecs overstated both savings: 35% for the dictionary and 51% for the stream, against 23% and 32% in the cluster. The likely causes were not
  separated. Answers also carry trees and a 33-byte key for each object, which hardly compress, and Maven has 8,700 directories. Most answers are
  smaller than a checkout. And the trace's merges write generated text, on which the dictionary was not trained.
- The dictionary was expected to stretch a host's cache by all that it saves. An entry is also charged 200 bytes, and a tree 190 bytes for each member,
  whatever the codec.
- The codecs predicted 4 to 6 ms of region CPU time for the stream of a checkout. The cluster took about twice that, with a fifth of the objects already on the host.
- A dictionary was expected to age, but one trained on Maven's tip also gave 244 KB.
- The generated repository cannot answer this question: it shows 9% for both alternatives, since its files share little text.
