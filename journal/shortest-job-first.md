# Shortest job first on a host's core

## Problem

On [500 machines](where-the-time-goes.md), the p99 of small checkouts was 1,715 ms beside large jobs, against 194 alone and 250 required. Most of it was the wait for the host's one core.

## Design

Nice values act only within one control group, each job's process has its own, and hosted commands share the carriers of virtual threads. But the host feeds every job, so withholding input idles both processes.
`JobScheduler` does that, and needs no privilege. The kernel's classes `SCHED_IDLE` and `SCHED_BATCH` were not tried.

## Method

A host, its jobs in containers and their driver share one pinned core, with a heap of 256 MiB and 440 MB of cache. Two variants run at once on two cores, with the same jobs. The repository has 300,000 files,
50 changesets land a second, and the region cache is 80 ms from the stores. These cores are about twice as fast as the fleet's, so a host gets two hosts' share of the trace, or more where noted. Latency counts from when a job was due.
The driver checks exit codes, not content. The upstream tiers shared their cores with other work, so some of each tail is theirs, and a p99 is the fourth or fifth slowest job.

## Each change

Every large job as a checkout, on ext4, 50 s, 344 small and 30 large jobs, in ms. Each row is one pair: before, and after.

| | Small p50 | p90 | p97 | Large p50 | Mean |
|---|---|---|---|---|---|
| Ranks by the size known so far, in order of arrival within a factor of 4 | 126; 114 | 295; 227 | 362; 328 | 2,158; 3,243 | 2,379; **4,332** |
| Least remaining work, extrapolated from the paths walked so far | 139; 111 | 322; 165 | 441; 246 | 2,875; 1,189 | 3,160; 2,353 |

The walk learns each path's size only when it gets there. With that lower bound, every new large job overtook the older ones until it had grown to their rank, and all ended together.

Small checkouts, in ms, one pair each:

| Change | Load | p90 | p99 | Slowest |
|---|---|---|---|---|
| Small jobs in order of arrival, since by remaining work the largest of a stampede waited for all others | As above | 235; 202 | 673; 418 | 1,076; 496 |
| A small job does not join a large checkout's load, which it left only after 100 ms | Three hosts' small jobs, tmpfs | 114; 110 | 155; 137 | 278; 260 |
| The scheduler with mounts that yield, against neither | Three hosts' large jobs, tmpfs | 203; 137 | 407; 239 | 470; 403 |
| Without the nice value of mounts' threads: **worse**, and 8 of 62 mounts failed | Four hosts' large jobs, a full core | 132; 162 | 170; 556 | 352; 741 |

### Full collections

With the scheduler, the slowest jobs had stopped together. Large jobs overflowed the survivor space of 1.6 MiB, and the old generation filled every 15 s. Four hosts' large jobs for 60 s on tmpfs, one run each:

| Collector and young generation | Full collections | Young: count; median ms | All pauses, s | Host CPU, s | Small p99, ms |
|---|---|---|---|---|---|
| Serial, 16 MiB | 4, of 126 to 235 ms | 528; 3.3 | 2.6 | 29.4 | 340 |
| Serial, 48 MiB | 1 | 212; 5.7 | 1.5 | 28.9 | 293 |
| **Serial, 64 MiB** | 0 | 158; 6.7 | 1.2 | 27.5 | 196 |
| G1, 32 MiB | 0 | 254; 5.5 | 1.7 | 30.7 | 204 |
| Shenandoah | 0 | | 0.03 | 50.1, and it fell behind | 487 |

Full collections still occur, about one a minute on a saturated host. With small jobs alone the larger size changes no latency up to p97. It is set as a quarter of the heap, since a fixed 64 MiB breaks a smaller heap. Only 256 MiB was measured.

## Together

Before and after, on ext4, with three other parts of the trace and the cores swapped, 60 s each. "After" also has a cheaper prefetch for mounts, and precedes the share for starved jobs.

| Core busy | Small p90, ms | p99 | One file or blame, p99 | Large checkout, mean s | Mount, mean s |
|---|---|---|---|---|---|
| 73% | 150; 135 | 255; 204 | 208; 151 | 2.0; 2.0 | 1.4; 1.4 |
| 80% | 303; 152 | 534; 269 | 397; 175 | 7.0; 5.2 | 6.5; 4.4 |
| 56% | 117; 114 | 246; **265** | 141; 136 | 1.1; 1.1 | 1.2; 1.0 |
| 28%, no large jobs | 118; 113 | 151; 145 | 170; 170 | | |
| The same, for 30 s from readiness | 141; 139 | 350; 312 | 350; 185 | | |

## A burst on an empty host

Admission refuses what has waited for 7 s. Meanwhile the mounts, which admission does not see after their start, took much of the core, so small jobs expired although their own work would have fitted.

| Due at once | Before | After |
|---|---|---|
| 60 s of one host's small jobs and two hosts' large ones | 120 of 219 small checkouts and all 9 large ones refused | None refused; the last small one ends after 8.9 s |
| 100 s of one host's jobs | 312 of 365 refused | 74 to 103 in four runs, but 310 in one at a load average of 240 |
| 63 large checkouts | Mean 26.9 s, 13 full collections | 19.2 s, 2 |

The small jobs of the second row alone take 9 s of the core, so some must be refused while an overloaded host promises an error within 10 s. Under lasting overload by small jobs,
twice the offered rate changed the completed jobs from 27 checkouts and 27 reads a second to 19 and 52; starting the refused processes takes the rest.
Letting large work also pause for requests that wait in admission gained nothing in four pairs, and was removed.

## What stands in the way

- **Stampedes.** The slowest small jobs now wait for other small jobs, at 25 to 35 ms each on ext4. The job's process takes over half of that, 96% of it in the kernel.
- **The host's CPU** did not fall, apart from collections. In a large checkout zstd has about 22% of it, SHA-256 12 to 15%, the workspace's index 7%, the socket 6%, and no Java method over 1.1%. A checkout hashes each delivered byte once, on arrival or after a disk read.
- **Ext4 without a journal** scans for recently deleted inodes, which was 27% of the jobs' processes beside the deletion of large jobs.
- **Mounts shared the core among themselves,** so in a backlog all ended together: a mean of 17 s, against 1.7 s for the checkouts beside them. They now [run in the same order](mount-order.md).
- A job's own reading, its deletion, and the removal of a displaced tree are not paced. A small job whose first path is its largest may be ranked as a larger one until its next path; that may explain the third row's p99, and was not checked.
