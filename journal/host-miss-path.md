# The miss path of a host cache

## Problem

On real 1-core hosts, the host cache took about 25 ms of CPU per checkout, on the core that also runs the jobs.

## Setup

A host cache pinned to one core, with 22 MiB for objects (10% of the tip) and no disk, below a region cache over TLS. A client
replays the checkouts of `piton sim generate --seed 9 --commits 300` through `Download`, and lands 17 edits before each, which is
what 50 lands/s are to a host with 3 checkouts/s. The variants ran at the same time on the same checkouts, without an AOT cache.
The machine was shared, at a load average of 60 to 360, so only CPU time within one run is comparable. Each ran once;
[read-gains.md](read-gains.md#a-one-core-host) has five rounds of each change on an idle machine.

## Where the time went

The guess was hashing, decompression and copies. They were 5% together. HTTP exchanges were about 60%: at a few requests a
second, every exchange runs through cold processor caches and wakes three or four threads. Removing one upstream request saved
about 1.3 ms, as much as receiving, verifying and caching 50 objects. A checkout made five upstream requests.

| Change | CPU per checkout without the compilers, in successive batches, ms | Upstream requests |
|---|---|---|
| Before | 28.4, 17.0, 16.0 | 4.4, 5.0, 4.7 |
| The changes of [the fetch path](fetch-path-cpu.md), and a scan that resumes at its misses | 25.4, 15.4, 14.3 | The same |
| *Another run, with the read of main carrying a bundle:* | 20.3, 11.8, 9.1, 10.3 | 3.3, 3.8, 2.7, 3.7 |
| Hints, CLOCK and a sample per path | 17.0, 10.3, 8.3, 9.5 | 2.1, 2.3, 1.9, 2.3 |

The admission thread also woke 20 times a second with nothing to do. That was 2.8 ms of CPU a second, or 0.9 ms per checkout at a
host's rate. It now sleeps until a request waits.

## Fewer requests

Counts from 900 checkouts after 300 of warm-up, without the read of main. A checkout has about 430 KB.

| Eviction | Request for a path that was served before | Fetches | Objects | KB |
|---|---|---|---|---|
| W-TinyLFU | Paths, then subtrees, then blobs (before) | 2.70 | 103 | 81 |
| W-TinyLFU | All trees, then blobs | 1.86 | 128 | 89 |
| W-TinyLFU | A hint: the changes since the served version | 2.14 | 121 | 92 |
| CLOCK, use count up to 1 | Paths, then subtrees, then blobs | 2.50 | 109 | 100 |
| CLOCK, up to 3 | A hint | 1.76 | 118 | 96 |
| *With a sample per path:* | | | | |
| W-TinyLFU | A hint | 1.78 | 139 | 123 |
| CLOCK, up to 3 | All trees, then blobs | 1.67 | 146 | 119 |
| CLOCK, up to 1 | A hint | 1.26 | 140 | 130 |
| **CLOCK, up to 3** | **A hint** | **1.25** | **136** | **124** |
| CLOCK, up to 3 | A hint, and all trees | 1.16 | 173 | 130 |
| CLOCK, up to 3 | A hint; a missing subtree of up to 40 files comes with its content | 1.18 | 136 | 125 |

- **The hint alone failed.** In a run of real processes it saved no CPU against "all trees, then blobs". The misses were not changes
  but holes: admission by frequency decides per object, so it keeps part of a directory and rejects the new version of a popular
  file. It has the best byte hit rate and the most requests.
- **The predictor was wrong in two ways.** All paths of a job shared one sample blob, so a rare path was taken to be cached if a popular one was. And
  looking at the sample counted as a use, which kept it in the cache after its directory had left.
- The last two rows gain under 0.1 requests for another rule, and were not kept.

## Costs

- About 50% more bytes cross the region's network, which is not scarce.
- Every missed object now survives its young collection. The collector's share rose from 0.13 to 0.48 ms per checkout, which the first
  table includes. With a young generation of 85 MiB its pauses were 35 to 56 ms, against 5 to 40 before; with
  `-Xmn16m -XX:MaxTenuringThreshold=1` they were 5 to 10 ms.
- CLOCK resists a scan less: a checkout of several times the cache's size evicts everything. Region and central caches keep W-TinyLFU.

## What is left

Decompressing and hashing the missed 124 KB, decrypting them and writing 430 KB to the job need under 1 ms. The measured 9 ms are a
flat profile of four or five HTTP exchanges and their thread wake-ups. Not built:

- A timed wait of a virtual thread wakes the JDK's timer thread twice, 3.6% of the profile.
- Jetty's low-level HTTP/2 client would skip about 6%.
- In the first 200 checkouts the compilers take another 12 to 14 ms each. That is a matter of the AOT cache's training run.
