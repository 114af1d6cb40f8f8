# From 30 machines to 1,000

## Rehearsals

Each size has the peak load per host and 50 merges/s. [host-tail.md](host-tail.md) has the runs on 30 hosts, and
the last column is the first run on 975, at `f21e261`. The second is [below](#the-second-run-in-full).

| | 30 hosts | 150 hosts | 975 hosts |
|---|---|---|---|
| Tip checkout p99, ms | 232, 256 | 262 | 220 |
| One file p99, ms | 171, 160 | 171 | 161 |
| Measured period after the peak load began, s | 45 to 95, 35 to 125 | 50 to 140 | 60 to 360 |
| Requests to the stores per second | 217 | 773 | 1,738 |
| Cores of the stores | 2.3 | 3.7 | 4.0 |
| MB/s from one region cache | 4 to 6 | 15 to 26 | 43 to 56, in four of them |

The p99 does not depend on the fleet's size. It falls for about two minutes while the hosts' compilers finish, so the
longest run has the lowest. Each of the 150 hosts also made 6 times its share of the merges.

What grows with the hosts:

- **Bytes from region caches,** 0.9 MB/s a host. Three caches of 8 cores per region would each have sent 100 MB/s through a tunnel of unknown capacity,
  so each region got six of 4 cores.
- **Reads of main at the central caches,** to 4,900 a second. Those at the stores level off, since a cache starts at most one a millisecond.
- **The trace.** Every host parsed all of it. The 54 MB for 150 hosts outlasted the 25 s before the start, and that attempt ran no job.
  For 975 it would have been 550 MB. `piton sim split` came from that.

The first attempt on 1,000 machines also missed its start: setting the delays between regions took a minute at that size, and held
up the command that starts the replays. Every machine refused the past start time, so the deployment was still unused.

## The two violations

With `--clock-error 100` the checker failed the run. Two checkouts of 2.5 million jobs got a tip that was one changeset older
than one that another machine had seen 101 and 103 ms before they began. In both cases that was the same machine, and the next
witnesses were only 62 and 30 ms ahead. It was 80 ms from the stores, yet it saw each tip before the hosts beside them.

The time at which a machine sees a sequence, against the median of its region, estimates its clock. That machine was 102 ms behind, the
next 40, and both accused hosts were 42 ahead. The offsets spanned 160 ms, so the stated bound was false. The bound had come from the
documented accuracy of these machines' clocks, and had held for 163 of them.

At `--clock-error 170` the run passes, but a wider bound is a weaker test. So an independent check gave each machine an unknown constant
offset, and solved the difference constraints of linearizability over 1,668,638 reads and 19,679 merges. They have no negative cycle.
With the disputed reads left out and 40 ms each way between regions, the other reads force that machine to be at least 132 and 137 ms behind the two
accused hosts. Without the 40 ms they force only 92 and 97, which is inconclusive. The method catches a median staleness of 6 changesets, against 7 for the
100 ms bound, but is weaker on 11% of the reads. It leaves out `piton cat`, which prints no sequence and is checked only by its content.

The checker [now solves those constraints itself](unknown-clock-offsets.md).

## Faults

The processes were killed, so their connections were reset. The leader's kill came 4 s after its mark in the trace, so the report's
own "resumed after" does not describe it; the median read was slow for the jobs that were due within 0.8 s. The region was cut off by dropping the central caches' packets to its
caches. Its last waiting read ended 3.4 s after the heal.

## Left after the first run

- One file misses its target by 11 ms. On 30 hosts, reads that overlapped no checkout on their host already had a p99 of 154 ms, and several of the slowest
  coincided with merges of over 100 files. Central caches read main from followers, which took 8 to 10 ms against the leader's 6, and which apply a large
  merge later. Preferring the leader saved only 2 ms; [the larger cause](far-tail.md) was elsewhere.
- One host was still saturated 80 s after the load rose 17-fold on cold JVMs. Its jobs took up to 19 s, and none failed.
- In the report, "recovered after" follows the last slow job of any host, which at this size is noise. It has [a new definition](unknown-clock-offsets.md#the-effect-of-a-fault).

## The second run

| p99 in ms | 150 hosts, `9bd97c2` | 30 hosts, `fcc45b1` | 975 hosts, `fcc45b1` | The first run on 975 |
|---|---|---|---|---|
| Tip checkout at peak | 187 | 182 | **258** | 220 |
| One file at peak | 135 | 155 | **219** | 161 |
| Tip checkout in the ramp | 537 | 416 | 486 | 987 |
| Tip checkout with a region cut off for 5 s | 5,204 | 5,148 | 8,680 | 6,631 |
| Slowest tip checkout at peak | 515 | 446 | 1,182 | 19,153 |

The run on 150 hosts is unchecked. One history was not collected, and it held 82 merges and the final read of main. The checker failed the run and named that cause,
but also listed 56,192 violations. Its model lacked those merges, from sequence 10,078 on, and the examples that were read all lie later. It should stop comparing content at such a gap.

The rehearsals promised a gain, and the large run was worse than the first. Two of its 25 servers were on slow machines. Their own once-a-second samples show it: they ended
17 and 22 ms late at the median and 95 and 138 ms at p99, against 4 to 7 and 8 to 27 ms on three other servers. Neither was short of CPU by its own counters, and the cause inside the machines is unknown.

| Hosts by their first-ranked region cache | Share of jobs | Tip checkout p99 | One file p99 |
|---|---|---|---|
| Its feed came from the slow central cache | 49% | 253 | 217 |
| It was the slow region cache | 5% | 370 | 329 |
| Neither | 46% | 200 | 154 |

The last row is a diagnosis, not a result: a fleet has slow machines. Among 25 servers that should have been expected, yet every
fault so far had been a stop, a pause or a cut. The [second feed](standby-feed.md) removes the first cause on 30 hosts. The second is open, and so is the slower recovery from the cut, which took until 8 s after the heal.

## The second run in full

One run of 9 minutes and 2.5 million jobs, at commit `fcc45b1`, with a seed that no tuning had used. No job failed, and the checker, with
[clock probes](../docs/simulator-clocks.md#probes), found no violation. 5 stores and 2 central caches have 8 cores each, 18 region caches have 4, and there are 975 hosts.

The peak is 5 minutes of 5,000 jobs/s and 50 merges/s, with 5,000 more jobs in one second of every ten.

| At peak, ms | p50 | p99 | Maximum | Required p99 | Goal |
|---|---|---|---|---|---|
| Tip checkout | 106 | **258** | 1,182 | 250, missed | 150 |
| One file | 102 | 219 | 744 | 150, missed | 100 |
| Blame | 107 | 235 | 575 | 500 | 200, missed |
| Land request | 113 | 365 | 2,700 | 500 | 150, missed |
| Merge, with reading its files first | 145 | 500 | 2,867 | | |
| Tip checkout in a stampede | 110 | 320 | 1,117 | | |
| Larger checkout | 115 | 357 | 1,131 | | |

The limit was two slow machines, a central cache and a region cache. Jobs that depended on neither, 46% of all, had a p99 of 200 ms for a tip checkout and 154 for one
file, and there the limit is the host's core. By region, tip checkout p99 was 192 beside the stores, 254 and 292.

Since that commit a region cache follows [two central caches](standby-feed.md), which hides a slow one on 30 hosts. That has not run on 1,000 machines.
The first run had 220 and 161 ms.

![Tip checkout latency over the run](fleet-latency.svg)

| Period | Seconds | Tip checkout p50, ms | p99 | One file p99 | Required |
|---|---|---|---|---|---|
| Cold start: empty host caches and no daemons, at 290 jobs/s | 30 | 184 | 3,303 | 2,739 | |
| Ramp: the peak load, while hosts compile | 60 | 111 | 486 | 278 | |
| 290 jobs/s and 0.5 merges/s | 30 | 103 | 145 | 133 | |
| 290 jobs/s and 5 merges/s | 30 | 105 | 155 | 133 | |
| Peak, with a region cache killed for 10 s | 20 | 107 | 281 | 233 | 1,000; goal 300 |
| Peak, with a follower killed for 10 s | 20 | 107 | 301 | 246 | 1,000; goal 300, missed |
| Peak, with the leader killed for 10 s | 20 | 108 | 513 | 465 | Resumes in 5 s; goal 1.5. Reads stalled for 0.5 s, and lands for 0.6 |
| Peak, with a region cut off for 5 s | 30 | 107 | 8,680 | 6,991 | |

At peak the stores used 4 of their 40 cores, and the region caches 18 of 72. Over the run, a host used a quarter of its core and had 47% of its objects cached, and 13% of the merges conflicted.
Store load grows far more slowly than the fleet, at the same load per host and 50 merges/s. The point for 150 hosts is from commit `9bd97c2`, in a run that was not checked.

![Store load against the number of hosts](store-load.svg)

To repeat the run, follow [many machines](../docs/simulator.md#many-machines) with `--warm-up 0`, clock probes, a split trace and this load:

```sh
piton sim generate load --seed 60317 --traces mean
piton sim generate traces --repository load/repo.git --seed 60317 --hosts 975 --job-rate 1.0235 --segments \
cold=mean:30,ramp=peak:60,peak=peak:300,mean=mean:30,busy=busy:30,cache=peak:20,follower=peak:20,leader=peak:20,partition=peak:30
```
