# The first run on separate machines

## Problem

The headline is a p99 on 1-core hosts with jobs as real processes, and nothing had run on one core beside a host cache.

## Setup

Commit `3b34daa`, the code of `a0eaae0`. 43 virtual machines in 3 regions, 80 ms apart, joined by user-space tunnels that
use the machines' own cores: 5 stores (one of 8 cores, four of 4), 2 central and 6 region caches (2 cores each), and 30 hosts
(1 core, 22 MiB of cache, no disk cache). `piton sim generate --seed 4242 --hosts 30 --traces peak`: 60 s, 214 jobs/s with 50
merges/s among them. All four runs used the same deployment and trace, in this order. None had a violation.

| Run | Warm-up | Checkouts up to 500 files, p50 / p99 ms | One file | Blame | Merge | Errors | Host CPU |
|---|---|---|---|---|---|---|---|
| 1, new JVMs | 30 s | 165 / 13,517 | 124 / 3,504 | 127 / 3,299 | 154 / 3,486 | 17 | 61% |
| 2 | 30 s | 140 / 6,808 | 117 / 1,242 | 120 / 1,061 | 137 / 801 | 0 | 56% |
| 3 | 80 s | 120 / 621 | 110 / 248 | 109 / 242 | 124 / 389 | 0 | 41% |
| 4, with faults | under 25 s | 144 / 5,186 | 119 / 5,095 | 124 / 5,059 | 138 / 4,346 | 0 | |

## Roofline and bottleneck

The floor is about 100 ms: one round trip of 80 ms, two in-region hops, and the publishing rename. The median is within 25%
of it. The tail is queueing for the host's one core; the region caches hit 100% and used 13% of their cores in run 3.

Per-thread CPU of a typical host in run 2, over 40 s:

| Work | Seconds |
|---|---|
| JIT compilers of the three JVMs (host cache, command daemon, load generator) | 4 to 7.5 |
| The command: verifying and writing files, half of it in the kernel | 3.2 to 4.3 |
| The load generator's hashing and deleting of the written files | 2.7 to 4.3 |
| The host cache's requests | 2.8 to 3.5 |

- Compilation is the largest item minutes after start, and explains why each run beat the one before. Within run 3 the p95 fell
  from 800 ms in the first 2 s to between 165 and 450 ms in the last 20 s.
- One host's processor was about half as fast as the others and had no idle time in run 2. Its median was 3.9 s, and at 1/30 of
  the jobs it alone set the p99. The mean load leaves a 1-core host too little slack for a stampede.
- The measuring tool takes about a third of the busy time on the core that it measures.

## Tried

**Compiler threads at nice 19**, on every other host in run 3. The median of the hosts' p90 was 188 ms with it and 235 ms
without. The same two groups measured 331 and 370 ms in run 2 with no change, so the gain is within the spread between
machines, and it was not adopted.

## Faults (run 4)

Each node was killed without closing its connections. Its data directory kept unsynced writes, so this is not a power-loss test.

| Fault | Slowest checkout that was due in the next 3 s |
|---|---|
| A region cache, for 8 s | 2.0 s in that region; the first 17 s of the run had such peaks in every region, from compilation |
| A follower, restarted with an empty disk | 1.5 s |
| The leader, for 6 s | 0.9 s |
| Region 2 cut off for 5 s | 7.4 s; its jobs waited and none failed |

## Next

In order of expected gain: less compilation on hosts (a training run for the AOT cache that covers the miss path, or one JVM
for the host cache and the commands); one decompression and one hash per file on a host instead of two; a lighter load generator.
