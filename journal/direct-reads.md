# Direct reads, and bulk streams beside small fetches

## Problem

After [the work on the fetch path](fetch-path.md), a region cache served 363 to 387 fetches of 300 files per CPU second from its device, against 700 required. On 500 machines, region caches were half busy at half
the target load, and read 57% of what they sent from their disks.

## Where the time went

`perf` with the kernel, on two cores, at 1.37 ms a fetch of 500 KB from the device. Shares of samples, in %.

| | Before | After |
|---|---|---|
| Filling the page cache and copying out of it; or direct reads and their copy | 30 | 14, and 3 for the admitted batches |
| Socket writes; TLS; the rest of Jetty's write path | 13; 8; 4 | 15; 11; 3 |
| Sleeping and waking | 12 | 12 |
| The walk; planning the read-ahead | 10; 2.5 | 10; 0 |
| Reading the request | 7 | 7 |
| A new array for each batch; the CRC | 2; 2 | 0; under 2 |

The kernel's work is for each page of 4 KiB. It uses larger folios only for reads that it takes for a scan, and it charges, links and later reclaims each. One thread in C, 480 KB from the device, CPU; elapsed µs:

| | 4 ranges | 32 ranges |
|---|---|---|
| `FADV_WILLNEED`, then `pread` | 258; 545 | 295; 445 |
| `O_DIRECT`, one after another | 99; 327 | 616; 1,997 |
| **`O_DIRECT` in one `io_submit`** | 58; 236 | 168; 510 |
| The same into a huge page | 45; 192 | 134; 486 |
| `mincore` for each range | 3 | 15 |

## Design

- **The page cache stays the memory, with admission.** A batch that misses it is loaded into it with a probability of 1/16, so it fills with what is read often, without a counter. New content enters it by its write.
  A host loads everything, since its page cache holds its disk. The cost: after a reboot, a hot range is read 16 times from the device on average. The hit rate under a memory limit was not measured.
- **`mincore` on a mapping that is never accessed** tells whether a range is resident. `RWF_NOWAIT` cannot, since it starts the load, and `cachestat` needs Linux 6.5.
- **Linux's older asynchronous I/O, not `io_uring`,** which containers' default filters refuse. Any refusal or error falls back to the read through the page cache, which alone decides that a file is short.
- **The request's thread waits for up to 1 ms** if another carrier is free. Then the wait moves to another thread, under the same timeout as before. The kernel owns the buffer until the device answers.

## Each change by itself

Five nodes on the same two cores, measured in turn, twice. Fetches per CPU second from the device; the other cores were saturated, which makes wake-ups cheaper than on an idle machine.

| Node | Clients that hash every file | Clients that hash nothing |
|---|---|---|
| Before | 733, 797 | 873 |
| Pooled arrays, batches of 512 KiB, a heap that does not shrink | 904, 769 | 1,052 |
| And direct reads, with the wait on another thread | 931, 877 | 1,345 |
| **And the wait on the request's thread** | 1,038, 1,046 | 1,339 |
| And TLS buffers of 1 MiB: 2.1 writes instead of 5.9. Not kept | 1,053, 896 | 1,214 |

Without the heap's option, G1 had shrunk 1 GiB to 308 MB around 115 MB of live data, and concurrent marks took 6 to 9% of the node.

## Results and rooflines

`sim bench --sections caches` at `915910a7`, on seeds that no tuning had used. The first column has the method of the earlier figures.
The benchmark now fills the page cache itself for the rows that name it, since one fetch no longer does.

| | Three runs side by side, 10 cores each of an idle machine | Two runs on 4 cores of a busy one, with small binaries | Required |
|---|---|---|---|
| Fetches per region CPU second, from the device | 546, 505, 539; before 387, 363, 372 | 1,220, 930 | **700: missed** in the first |
| From the page cache | 562, 647, 592 | 1,372, 1,189 | |
| TLS alone | 1,956, 1,765, 1,563 | 4,057, 3,211 | |
| After a day of lands: the first 3 s; later, with clients that hash nothing | 310, 369, 326; 548, 442, 510 | 268, 292; 1,120, 726 | |
| A new region cache behind the proxy, MB/s | 372, 385, 352 | | 200 |
| A wide land, region CPU s | 1.40, 1.36, 1.44 | 1.34 | 2 |
| A cold checkout across 80 ms; its bound, s | 2.23, 2.13, 2.13; 2.70, 3.54, 2.64 | 1.59; 2.25 | |

| Tier, on the idle machine | Floor | Before | Now | Distance |
|---|---|---|---|---|
| Region, 500 KB from the device | TLS and the socket 0.51 to 0.64 ms, and the read 0.06 | 2.6 to 2.8 | 1.8 to 2.0 | From 4.2 to 3 × |
| Region, from the page cache | The same | 1.9 to 2.1 | 1.5 to 1.8 | From 3 to 2.6 × |
| Region, large streams | The same | 1.3 to 1.5 | 1.3 to 1.7 | 2.3 × |
| A new shared cache, 2 GB | 9 CPU s | 29 to 34 | 26 to 28 | 3 × |

Hosts and stores are [unchanged](fetch-path.md#results-and-rooflines).

### What stands in the way

- **The device no longer does.** It adds 3 to 28% to a fetch from the page cache. 700 needs 1.43 ms, which is what large streams cost for the same bytes on the idle machine.
- **The machine's state decides.** Both columns are at 0.28 to 0.35 of TLS alone, which is itself twice as fast on few, busy cores. The likely causes are waking idle virtual processors, and buffers that move between their caches.
  The profiles were all taken in the cheap state. [That guess was wrong](fetch-cost.md): the processors differ.
- **A byte is still copied four times** before the socket: into the batch, the TLS record, native memory and the kernel. Fewer need TLS outside the JDK, and the kernel here had none.
- **The first seconds after a day of lands** have C2 at 21% and the blames' warmer at 10%. Compacting only from 64 seeks instead of 16 gave 321 and 284 against 268 and 292, and was not kept.

## The fixed cost of a request

A fetch of one blob takes 58 µs at 27,000 a second, and 141 µs alone. Of the latter, 37% is sleeping and waking, 28% the write, 12% parsing and admission, and 6% the cache. No Java method has 2%.
**It was not cut.** Serving a hit on the selector's thread would save about a fifth, and would let a slow disk stop all connections.

## Small fetches beside large ones

The p99 of 101 to 334 ms was the client's. With the large readers in another process, a region that was saturated at 920 MB/s on one core kept a p99 of 10 to 12 ms, before and after.
In the client, one selector thread decrypted both kinds of connections, and stays with a bulk one until its windows are full.

| Client on two cores, 8 large streams | p99, ms |
|---|---|
| Shared selectors, 10 runs | 94 to 291 |
| The same with the large readers on platform threads, a wrong guess | 256 to 291 |
| **Separate selectors for bulk connections,** 2 runs | 24, 28 |

On one core whose large readers also decompress and hash, both had 31 ms: the readers then keep the windows full. So this does not explain the fleet's 603 ms, whose hosts were 84% busy.
A large checkout of paths that the host has never seen still shares the small fetches' connection, since its size is unknown.

**Searches** paused only while a request waited for a carrier, but the kernel shares the cores long before that. Beside fetches at the limit of two cores, scans took 34, 23, 2 and 2% of the node in four intervals.
Their pause now doubles while over half of the carriers are busy: 7, 1, 0 and 0%, with a bound of 128 ms, since halved so that the index keeps up. A search on such a node is up to 30 times slower.

## A load of the tip on real TCP

The benchmark's delay is a proxy, which acknowledges at once. Across 80 ms between network namespaces, one connection carried at most 35 MB/s, by the default send buffer of 4 MiB, whatever HTTP/2's windows.
2 GB into a region cache on three cores, with the link and a relay on a fourth, and the upstream on saturated cores:

| | From a store | From a cache |
|---|---|---|
| 6 streams on one connection | 25 MB/s | |
| 6 connections | 70, 78 | 139 |
| **8 connections** | | 99, 130, 145 |
| 8, with requests of 32 MiB instead of 128. Not kept | | 117, 122, 130 |

That setup cannot tell 6 from 8; 8 were kept since 6 cannot exceed 210 MB/s. **200 MB/s is not shown on real TCP.** A third of the loading node's samples were the first touch of new pages, in the page cache and the heap.
Uncompressed content is now hashed without a copy, which was not measured alone. A store is the slower source: 8,000 source files took it 2.2 s, on saturated cores.

## The regressions against 0.6.0

**A local checkout's tail.** That run gave hosts 1 MiB. The scan for misses did not count its hits as used, so admitting the misses evicted them, and the fetch loaded them too. A disk cache had the same flaw. Six hosts, 15 s:

| | Upstream requests/s | Misses/s | MB/s |
|---|---|---|---|
| 0.6.0 | 92 | 820 | 5.0 |
| Before | 121 | 2,015 | 7.1 |
| **The scan marks its hits** | 96 | 999 | 5.6 |
| Hosts of 8 MiB: 0.6.0; before | 86; 86 | 157; 165 | 1.4; 1.5 |

**The tail remains.** The original run at `3a080b2b`, alternately on 20 cores and a new seed, had a p99 of 89, 53 and 37 ms against 30, 26 and 27, with 4% more upstream requests. The three pairs waited 82, 60 and 2 s for the hypervisor.

**Cold checkouts of the small repository.** On tmpfs, `RWF_NOWAIT` fails, so every read had a hand-off; it is now read without the flag.
On ext4, with two cores and the same store, the third interval of new nodes gave 310 checkouts per CPU second for 0.6.0, 391 before these changes and 325 after; the second 211, 254 and 283. Compilers took a fifth to a third.
So the gap did not appear there. **The benchmark's row still has it:** 259, 281 and 313 against 338, 337 and 268, on 12 cores beside the runs above, which is 17% at the median. Its cause is unknown.
Both runs end while the compilers still work, so the next step is to count their CPU time apart.

## A land of 5,000 files

No option here solved it. [Sending the objects before main moves](wide-lands.md) did.

On 60 machines, small jobs waited 1 to 3 s for 3 to 8 s after one such land, while region caches of two cores and 512 MiB went from 70 to 95% busy. It reproduces with one node of each tier: 400 checkouts and 50 lands a second
at such a region cache, with the other nodes on saturated cores. The p99 of the next 6 s is 0.5 to 2 s, against 15 to 100 ms before. One trace, at half the rate on one core, in ms after the land:

| | The feed event arrives | It is applied | The omitted files have arrived | The difference is done |
|---|---|---|---|---|
| Central | 229 | 340 | 1,385 | 3,709 |
| Region | 440 | 790 | 1,767 | 4,079 |

- **Until the files arrive, every job misses,** and takes three passes of 43 to 277 ms each. The event's 4 MiB hold 6,400 trees and almost no blob.
- **Then the backlog meets a saturated node.** CPU ms in seconds 2 to 6, of 8,000: requests 3,500 to 4,700; the collector 1,000 to 1,700; the tip's files and difference 350; the feed and its client 330; the search index 60 to 570; compilers 100 to 1,400.
  The live heap is 136 MB in 3.4 million objects, nearly all entries of parsed trees.

| Option | Of 2,400 checkouts, those over 100 ms, for each land | |
|---|---|---|
| As it is | 1,475; 801; 923; 1,128; 2,309 | These three rows alternated in one process |
| A waiting fetch releases its 1 MiB of the budget, which bounds the waiters at 56 | 1,683; 1,194; 968; 1,151; 1,696 | Not kept |
| That; small jobs do not join the load of the files; the difference reads no earlier tree of a small subtree | 765; 656; 1,196; 1,138; 2,094 | Within the noise. Not kept |
| As it is, in a new process | 1,709; 610; 712; 663; 468 | |
| A pause goal of 50 ms | 697; 333; 303; 735; 536 | Full collections of up to 323 ms. Not kept |
| That, and marking only from 65% of the heap | 1,513; 402; 597; 588; 1,376 | The same, 267 ms |
| The parallel collector | 533; 471; 553; 719; 704 | The same, 429 ms |
| A heap of 1 GiB with the same `cache_memory` | 348; 285; 244; 237; 208 | The machine's load fell from 124 to 52 during the last two configurations, so this is unconfirmed |

The wrong guess was that admission or the joins amplified it: the waits for admission follow from the two causes above. What remains:

1. A miss that names the version which the cache has, so that one request replaces three at each tier.
2. Trees that stay encoded in the heap, as one array each. Marking costs 450 ms a cycle, and runs also without a wide land, probably since the trees of tips between two differences are never evicted as replaced.
