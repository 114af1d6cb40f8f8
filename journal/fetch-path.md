# The fetch path

## Problem

After [the new storage](cache-storage.md), a region cache served 248 to 426 fetches of 300 files per CPU second from its device, against 700 required. On 30 real machines, one-core hosts were saturated by large jobs,
and region caches loaded the tip from other regions. The transport had never been tuned.

## Where the time went

`perf`, 300,000 files, a compiled JVM. Shares of CPU samples, in %.

| Node and case | Shares |
|---|---|
| Region, 700 fetches/s from the page cache | Socket writes 15, Jetty's write path 8, TLS 8, Jetty's read path with `epoll` and wake-ups 18, `preadv2` 8, two copies 5, index 5, walk 6, CRC 2, C2 11. A fetch had 31 reads and 8 writes |
| The same from the device | The threads that wait for the device add 22, of which 81% is in the kernel |
| A one-core host, jobs of 8,200 files that all miss | zstd about 20, SHA-256 8, young collections 15, page allocation for the log 8, index and eviction 8, the job's socket 7, TLS and HTTP/2 6, a check of the token for each object 2 |
| A region cache among real machines, at 50 lands/s | Requests 52, blames 14, feed 10, the tip's difference 6, reads of main 4, compaction 2 |

## Changes

Most were measured at a load average of 40 to 190, where CPU times vary by a factor of two. So the table has counts where they exist.

| Change | Gain by itself |
|---|---|
| A walk passes blobs and extents by their index entries, and reads 256 KiB as one batch, which is one write to a node. If a read fails, the walk returns to the batch's start | 8.2 to 6.2 writes a fetch; two of five copies fewer for an object outside an extent. In one pair of runs on an idle machine, with the next four rows: 335 to 395 from the device, 536 to 655 for 50 hot jobs, and 294 to 391 MB per CPU second in large streams |
| Compaction only after a read of the device, and only of a subtree that takes 16 seeks | A host, whose page cache holds its disk, no longer compacts. That was 2% of its samples, and stored each such subtree twice |
| HTTP/2 renews a window after an eighth, not half | Not measured alone |
| Landed blobs stay out of the heap, replaced trees leave it after 5 s, and G1's regions have 4 MiB | At 50 lands/s and a heap of 512 MiB, side by side: 188 to 102 collections, 220 to 175 MB live, 28 to 20 reads a fetch. CPU time was equal |
| The index is at most 3/4 full, and small tables are arrays; the token is checked once for each response; the writer wakes at 512 KiB | Together at most 6% of a host's samples. Not separable from the noise |
| A load of the tip stays with the nodes of the shortest round trip, and is not hedged | Probes of a busy central cache exceeded the 80 ms to another region, so bulk data went there. Tested with a scripted clock only |
| A miss of over 4 MiB has its own connection | Not measured alone. A cold checkout does not know its size, and stays on the shared one |

## A land of 5,000 files, on real machines

With 60 hosts and region caches of 2 cores and 512 MiB, a small checkout waited 8 to 37 ms for its upstream at the median. For 6 to 8 s after each wide land it waited 200 to 750 ms, and a region's queue over 1 s.
That is a tenth of the time, so it sets the p99. The run still had the bug of the batches, below. These changes have unit tests, and no measurement yet.

| Cause | Change |
|---|---|
| A feed event ends at 4 MiB. The difference then took a round trip for each level, read each earlier tree, and loaded the blobs last | The land's paths are fetched with their content at once, in up to 6 streams. The difference follows after a pause |
| A land of over 4,096 files restarted the scan of blames, without a pause | A scan that has filled the capacity is not repeated |
| Each fetch reserved 1 MiB of 64 while it waited for the central cache, so the 57th queued | A node's short request reserves only once its response exceeds 64 KiB |
| A small request followed a large stream at the pace of that stream's client, for up to 1 s a window | It leaves after 100 ms, once, and loads the rest together |

Still open: all joined hosts are one subject, with 56 slots for large responses at that heap, and saturated hosts held one for 3 to 57 s. The search index also follows a wide land at once.

## Results and rooflines

A seed that no tuning had used, three runs side by side on 10 cores each of one machine, whose processors waited 80 s in all for the hypervisor. [The manual](../docs/performance.md#caches) has the ranges.

| Measure | Runs | Required |
|---|---|---|
| Fetches per region CPU second, from the device | 387, 363, 372 | **700: missed** |
| The same with clients that hash nothing: from the device; from the page cache | 366, 450, 373; 605, 562, 630 | |
| After a day of lands, from the device: the first reader; later ones that hash nothing | 296, 260, 200; 409, 356, 424 | |
| In a new JVM's first 3 s | 187, 175, 163 | |
| A warm checkout from the device, against `tar x` | 0.53, 0.62, 0.69 | 1 |
| A cold one across 80 ms, in 3 requests; its bound | 2.56, 2.46, 2.18 s; 3.71, 2.68, 3.02 | |
| A wide land, region CPU s | 1.66, 1.79, 1.85 | 2 |
| A new region cache, MB/s | 260, 250, 163. The third overlapped the other runs' warm-up. With 16 cores and another seed, 291 | **200: missed once** |
| 30,000 files, cold checkouts per region CPU second, at `99ae8907`; 0.6.0 beside it on 16 other cores | 199, 153, 166; 331, 183, 220. The last two pairs waited minutes for the hypervisor | **10% worse: missed,** at 16 to 40% |

The benchmark now makes 30,000 fetches before it measures, since C2 compiles a method that runs once a request only after 15,000. The earlier code gave 335 with that warm-up, on 16 cores.

| Tier | Floor | Now | Distance |
|---|---|---|---|
| Region, 500 KB from the page cache | TLS and the socket 0.4 to 0.65 ms, and the read 0.1 | 1.6 to 2.1 ms | 3 × |
| Region, from the device | 0.3 ms more | 2.6 to 2.8 ms | 3 × |
| Region, large streams | The same for each byte | 1.3 to 1.5 ms for 500 KB | 2.2 × |
| A one-core host, a missed compressed MB of source files | zstd, SHA-256, TLS and the job's socket: about 10 ms, by their shares of the profile | 22.5 ms before these changes | 2.3 × |
| A new shared cache, 2 GB | 9 CPU s | 29 to 34 s, in a new JVM | 3.5 × |
| A store, the same | 6 CPU s, since it verifies what it reads | 37 s. RocksDB's `get` for each object takes three times as long as zstd and SHA-256. Unchanged | 6 × |

### What stands in the way

[Direct reads](direct-reads.md) continues from here.

- **Most of a region's cost is for each byte:** large streams cost 1.3 of the 1.6 ms. A byte is copied five times: out of the page cache, into a new array, into the TLS buffer, out of the heap, and into the socket.
  The floor sends one buffer that stays in the processor's cache. A pooled batch would remove the allocation, for an estimated tenth. The rest needs TLS outside the JDK.
- **The device adds 0.6 to 1 ms,** against 0.3 in isolation: the kernel allocates and clears 113 pages, and two threads are woken.
- **The small repository** was 13% worse than 0.6.0 before these changes and 0.7.0's search and policy, by another method, and the cause of the wider gap is unknown. Those runs end after 5,000 checkouts, while C2 still compiles.
  0.6.0 served them from the heap. With the disk on tmpfs the gap was 31 to 55%, and the threads for the device were busy, so reads there seem to need a hand-off. Next: profile this row on an idle machine, and bisect it.
- **A host's profile is flat.** Beyond zstd, SHA-256 and collections, no method has 3%. A fetch that names the version which the host has would save a request and the unchanged trees, about a seventh of a partly changed large checkout.


## Eviction at a host

The jobs of the workload `full` select only 457 MB of the 2 GB tip, since the rest is binaries. A model of whole directories, on 900 s of one host's trace, without lands: the share of bytes that miss, for small; large jobs.

| Policy | 420 MB | 200 MB | MB/s missed at 200 MB |
|---|---|---|---|
| FIFO | 4.2%; 5.6% | 29%; 31% | 1.98 |
| **CLOCK, as it is** | 1.9%; 4.4% | 20%; 19% | 1.27 |
| Small jobs' objects start with two uses | 1.8%; 4.4% | 18%; 20% | 1.28 |
| A large job's hit counts as no use | 2.0%; 5.4% | 19%; 31% | 1.84 |
| Large jobs' misses are not admitted | 8.4%; 62% | 8.4%; 62% | 3.28 |

So large jobs do not flush the popular objects, and protecting small jobs costs more than it saves. A real host of 200 MB missed 1.49 MB/s on the first 600 s of that trace, and wrote 1.7 bytes for each, with eviction's copies.

## The miss flood

[C13's script](bug-c13-miss-flood.md) on this design: all 20 servable reads succeeded beside 3,000 jobs, and beside 8,000.

## What failed

| Option | Outcome |
|---|---|
| C2 for all code on a one-core host | 21 ms for each missed MB against 22.5, after 4 more CPU seconds of compiling |
| A young generation of 64 MiB instead of 16 | 25 against 22.5 |
| A probe every 300 ms instead of 100 | In the fleet's model, 2.59 requests a job instead of 2.87, but a p99 of 144 ms instead of 133 beside a stalling cache. Not taken |
| Compacting idle directories after lands | Not built. A day of lands costs a fetch a few seeks, less than one compaction, and it would add about 60 MB of copying to each wide land |
| Verifying a host's blobs only when a job reads them | Not built: "every cache verifies what it receives". It would save 4% of a host's samples, in mounts |

- **A bug of the batches.** After the first part that missed the page cache, the rest was read from the file, also frames that were still queued. The short read counted as damage, and dropped the newest segment. No byte was wrong,
  and every test passed, since a miss is a correct answer. A run on real machines dropped 145 segments. The tests now also assert that nothing is lost.
- **A wrong guess:** that one hot spot was the gap. On the shared machine, the same code served 654 fetches a CPU second at 700 a second, and 1,171 at 5,600. A second guess was that the benchmark's low rate explains its figure, but faster clients gained a fifth at most.
