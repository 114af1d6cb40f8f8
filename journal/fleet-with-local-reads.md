# The fleet with and without local reads

## Problem

With local reads a checkout no longer hides its CPU time behind the read of main. Its latency is then the queue for the host's one core. On 30 hosts, a checkout that overlapped no other job
had a p50 of 36 ms and a p99 of 85, against 40 and 145 for all. Nearly every job in the tail overlapped another checkout, mostly on the same few machines.

## Attempts on the host

In a `perf` profile of five hosts, the host cache's largest parts were zstd at about 15%, sending upstream requests 10%, young collections 5% and interface dispatch 5%. The job's process was 92% kernel.

Each option ran once on 5 or 6 hosts, with the trace of an earlier run on the same machines. The figure is the change of the host cache's CPU time, divided by that of the jobs' processes, which cancels the machines' drift.

| Option | Relative CPU time |
|---|---|
| None | 1.03 |
| A socket buffer of 100 KB instead of 1 MiB, so that its pages stay in the processor's cache | 1.04 |
| A young generation of 6 MiB instead of 16, for the same reason | 1.04; the collector took 75% longer |
| Twice C1's inlining limits | 1.01 |
| Compact object headers, without retraining the AOT cache | 1.03 |

**Wrong guess:** that [writing in order of arrival](container-fleet.md#the-order-of-checkouts) would win once checkouts no longer wait for the stores. It ran again, with a lease of 150 ms, in a crossover of two runs
with 5,574 checkouts for each side. With local reads the p99 was 143 ms against 150, and in the remote regions 148 against 139. Each side won one run. Nothing was kept.

## Three runs on 90 hosts

At `840e0f6`; [another entry](container-fleet.md#the-figures-of-020) has the method and each run. Latencies are in ms, with the slow servers.

| Measure | Result | Required | Goal |
|---|---|---|---|
| Tip checkout p99 | 204, missed | 160 | 125 |
| One file; blame p99 | 163; 170, both missed | 135; 160 | 110; 120 |
| Land request p99 | 256; one run had 309 | 300 | 150 |
| Local reads, remote: tip checkout p50; p99 | 45; 199, both missed | 40; 125 | 25; 75 |
| The same: one file; blame p99 | 57; 70; one run had 61 | 60; 90 | 25; 40 |
| The same: land request p99 | 462; one run had 504 | 500 | 300 |
| The same: reads that went to the stores | 0.04, 0.03 and 3.6%, missed in one run | 1% | 0.1% |
| Checkout p99 in a host's first 30 s | 338 | 500 | 250 |
| With slow servers against none | At most 1.07 × | 1.15 | 1.05 |
| Checkout p99 while a region cache or a follower dies | At most 247 | 250 | 160 |
| Stall after the leader dies or pauses | 0.6 to 0.85 s, once 1.6 | 2 | 1 |
| Reads are normal after a cut heals | 1.5 to 2.25 s, once 5.5, missed | 1.5 | 0.5 |
| A host machine's CPU time per checkout | 44 to 47, missed | 30 | 24 |

**The p99 is worse than the 182 ms of [the previous runs](container-fleet.md#three-runs-on-90-hosts),** although the host cache takes 20 ms of CPU instead of 23. The two versions did not run on the same machines, so
a regression is not excluded. Steal time was 9 to 14 ms per checkout here, and it explains most of the tail. Hosts by their steal time as a share of their busy time, with default settings:

| Steal time | Checkouts | p50 | p99 |
|---|---|---|---|
| Under 10% | 30,708 | 100 | 157 |
| 10 to 30% | 26,408 | 100 | 181 |
| Over 30% | 7,916 | 112 | 354 |

With local reads, the first group had a p99 of 126 and 116 ms in the first two runs. That is a diagnosis and not a result: a job cannot leave its host.

**A slow leader is not avoided.** In the third run, the pause elected a store on a slow machine: another process there took 60 ms for a metrics scrape that took 6 to 9 on the other stores. For 50 s the median read
of main took 40 to 50 ms longer in every region. Local reads hid that from the remote median, but 10% of them fell back, and the remote lands' p99 was 629 ms. Caches route around a slow node, and a leader
[hands over](leader-handover.md) for a slow disk, but not for a slow processor.

**A cut.** The network's heal took 0.5 to 0.7 s to reach every machine. In the runs examined, the first reads ended 0.75 to 1 s after its start, and each host then needed about a second for its waiting checkouts.
Using a connection as soon as its handshake ends (`7cf8154`) removes one round trip, which these runs cannot resolve.
