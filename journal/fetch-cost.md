# Why a fetch costs twice as much on one machine

## Problem

After [direct reads](direct-reads.md), a region cache served 505 to 546 fetches of 300 files per CPU second on an idle machine of 32 cores, and 930 to 1,220 on four cores of a busy one. The goal is 700.
TLS alone differed by the same factor. The guess was that idle cores cost more: waking them, and moving buffers between their caches.

## The guess was wrong

Both machines call themselves "AMD EPYC". The idle one has `cpu family` 25 (Zen 3 or 4), and the busy one 26 (Zen 5). On the idle one, a node that `taskset` confined to 2 cores was no cheaper than one on all 32:
1.80 against 1.84 ms a fetch, without the compilers. Sleeping and waking have the same share on both. `perf`, in % of the samples outside the compilers:

| | Idle, family 25, two profiles | Busy, family 26 |
|---|---|---|
| The JVM's stubs: AES-GCM, array copies and the CRC | 26 to 30 | 13 |
| The copy into the socket | 4 | 1 |
| Context switches and wake-ups | 9 to 10 | 12 |
| Notifying the virtual disk | 2 | 2.5 |
| The index, and the heap's table of trees | 3 | 4.5 |
| The collector | 0.2 | 0.2 |

So the work for each byte takes about 0.5 ms there and 0.2 here, and the rest differs little. **Compare figures only within one `cpu family`, or as a share of TLS alone.**

A bug in the script left the idle machine's nodes without their warm-up. Compilers took 10 to 30% of them, and later nodes of a run were always cheaper, so that run ranks no options.

## Options

Timed in turn, one node varied by 30% within a minute. So several nodes ran at once on the same 4 cores of family 26, with `-XX:UseAVX=2`, and each job went to a random one. That repeats within 2%, and two JVMs differ by about 3%.
CPU time of a fetch from the device against the unchanged node, without the compilers, in 3 to 9 intervals of 1,100 to 3,800 fetches:

| Option | Change | Verdict |
|---|---|---|
| TLS buffers of 640 KiB: 2.1 socket writes instead of 5.9 | +4 to +9% | Probably since the buffer leaves the processor's cache |
| A huge page, batches of 192 KiB and TLS buffers of 96 KiB, to stay in that cache | +23 to +31% | Each further wait for the device costs more than the copies |
| A huge page for the direct read's buffer | +2 to +9% | Pinning its pages is 1 to 2.5% of the profile, which is below the noise |
| That, and requests of 512 KiB instead of 128 | −0.5 to −4% | Older kernels refuse a nonblocking request above the device's limit, which would turn direct reads off |
| AES-128 instead of AES-256 | −2 to +6% | |
| A huge page, and C2's default inlining limits | +2 to +5% | |
| A huge page, one selector, and an inline wait of 20 ms, which needs no early timer | +4 to +6% | |

The rows with a huge page, but for that with larger requests, were of younger JVMs than the unchanged node. Among themselves they are equal. **None was kept.**

## The compilers' share

The benchmark now reports it as `jit_percent`, and still counts it. It also repeats the first pass as `piton_later`. On 4 cores of family 26, with 120,000 files, two runs:

| Fetches per CPU second from the device | Rate | Compilers, % |
|---|---|---|
| After the warm-up | 963, 992 | 6, 5 |
| The first 3 s after a day of lands | 253, 342 | 26, 29 |
| Later, with clients that hash nothing | 963, 1,026 | 5, 2 |

The day's lands take seconds, and those, the large checkouts and the misses invalidate compiled code. In a profile of the first pass, C2 had 26% and the search index 6%. The indexer pauses for up to 5 s, so the wait for an idle node misses it.
Compaction had under 1%.

## Results

`75e733cd` on the idle machine of family 25, with the new seed 582209 and no AOT caches. [The manual](../docs/performance.md#caches) has the other rows.

| Three runs side by side, 10 cores each | Runs | Required |
|---|---|---|
| Fetches per region CPU second from the device; the compilers had 4% | 707, 703, 681 | **700: missed once,** by 3% |
| The same, repeated; from the page cache | 711, 658, 696; 710, 783, 733 | |
| TLS alone | 1,904, 2,366, 1,762 | |
| After a day of lands: the first 3 s, of which the compilers had 15 to 23%; later | 212, 262, 267; 504, 628, 583 | **700: missed** |
| A cold checkout across 80 ms; its bound, s | 2.25, 2.04, 1.79; 2.40, 2.68, 2.64 | Met |

**The rise from 505 to 546 is no gain of this work,** which changed nothing in the node. The seed and the hour differ, other parts of the caches have changed, and TLS alone is 14% faster in the mean. The two commits were not timed together.
A fetch takes 1.4 ms, against 0.5 to 0.6 for TLS, the socket and the read. An aged cache reads 10% more bytes from the device, and costs 5 to 41% more also in its later pass.
The first pass was slower than the earlier 310 to 369. Its compilers explain only a part, and it was not profiled on this machine.

### Against earlier releases

**Cold checkouts of 30,000 files are 21 to 25% worse than in 0.6.0, against a limit of 10%. The compilers are not the cause.** `sim bench --sections cold --executable`, both at once on 16 cores each.
The repository had 500 commits instead of 10,000, to shorten the import.

| Per region CPU second | 0.6.0 | 0.7.0 |
|---|---|---|
| As reported | 339, 364, 339 | 266, 286, 255 |
| The compilers' share, % | 11, 11, 6 | 7, 8, 6 |
| Without them | 380, 410, 363 | 285, 310, 272 |

On 4 cores of family 26, two region caches of one cluster were level: 405 and 443 for 0.6.0, 478 and 466 for 0.7.0. 0.6.0 served this repository from its heap. 0.7.0 reads the page cache, copies twice more and computes a CRC,
which is the kind of work that family 25 does slowly. That was my guess for the gap of 0.8 to 1 ms.

**A profile points to the system calls for each object instead of the copies.** `perf` sampled the region cache for 6 s on family 25, once for each version, with frame pointers and the cluster on 16 cores.
For each checkout, 0.7.0 at `119fee7e` made about 350 read calls for 630 KB, and 0.6.0 made 12 for 1 KB.

| In 0.7.0, with callees | % of the samples outside the compilers |
|---|---|
| `NonblockingFile.isUncached`, which calls `mincore` | 14 |
| `NonblockingFile.tryRead`; its copy out of the page cache alone | 12; 3 |
| The index lookup, `LogIndex.Shard.findEntry` | 3 |

Together they have 28%, and the gap is a quarter of 0.7.0's time. **This is a probable cause, not a proven one.** No run removed them, and the profiled pair did not reproduce the gap:
0.6.0 made 126 checkouts per CPU second while the machine waited 130 s for the hypervisor, and 0.7.0 made 194 with 60 s. The profile of 0.6.0 lacked its Java symbols, so the cost of its heap lookups is unknown.
Three earlier pairs were lost to a bug in my script. `mincore` serves [direct reads](direct-reads.md), and gains nothing on a resident tip. The next trial should omit `mincore` while recent reads have all found their pages.

**A local checkout's tail shows no consistent gap.** The [original run](three-regions-faults.md), with a new seed. A p99 is the fourth slowest of 330 to 347 checkouts, and those are mostly the largest, of 2 to 5 MB.

| p50; p99, ms | 0.6.0 | 0.7.0 |
|---|---|---|
| In turn on 32 cores, at `374a3173`. The output of a second run of 0.6.0 was lost | 14.3; 33 | 13.3; 29 and 14.9; 32 |
| Both at once on 16 cores each | 13.5; 29 and 14.7; 40 | 14.2; 39 and 14.7; 36 |
| The same, while the machine waited 388 s for the hypervisor | 95; 317 | 19; 194 |

The earlier 89 and 53 ms came from the two pairs that had waited for the hypervisor.

**Lands are 9 to 13% slower than in 0.2.0.** 256 writers land one file of 1 KB at depth 10 on three stores: first by `POST /v1/land` for 6 s after 8, and then by each release's `sim bench --deployment`.
0.2.0 ran first in both pairs, and there was no time for a third. [An earlier comparison](write-rate.md#results) had equal medians.

| Lands/s on 32 cores | 0.2.0 | 0.7.0 |
|---|---|---|
| JSON | 12,299; 13,699 | 10,689; 12,459 |
| SDK | 10,994; 11,764 | 9,547; 10,239 |

The largest new cost is the derivation of Git ids. With the whole cluster on 4 saturated cores, one run each, a JSON land took the three stores 2,189 µs against 1,481. Of the difference, the threads for Git ids had 234, request threads 102,
the collector 93, blame 92 and the compilers 90. With the derivation switched off, [the gap disappears](write-rate.md#what-the-derivation-costs-a-land).
