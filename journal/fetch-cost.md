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
