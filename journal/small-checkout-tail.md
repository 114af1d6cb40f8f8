# What the slowest small checkouts coincide with

## Problem

On [60 one-core hosts](where-the-time-goes.md#after-ordering-a-hosts-jobs) with only small jobs, the p99 of a checkout was 244 ms, against 160 required. **It is still missed.** The causes are the hypervisor and stampedes, and one change took a few percent.

## The real logs

The 9,556 checkouts under 5 MB of that run's 48 s with only small jobs. These are durations in the host cache, whose p99 was 210 ms; they exclude the start of the job's container.

| The hypervisor withheld, of the job's 5 s | Jobs | p50; p90; p99, ms | Of the 96 slowest |
|---|---|---|---|
| Up to 2% | 6,003 | 98; 113; **144** | 6 |
| 2 to 5% | 1,181 | 100; 121; 294 | 25 |
| 5 to 10% | 984 | 101; 121; 209 | 9 |
| More | 1,388 | 106; 159; 305 | 56 |

| Earlier checkouts still running | Jobs | p50; p90; p99, ms | Of the 96 slowest |
|---|---|---|---|
| 0 | 6,720 | 99; 116; 170 | 28 |
| 1 | 2,287 | 100; 121; 209 | 22 |
| 2 | 451 | 105; 160; 315 | 20 |
| More | 98 | p50 of 122 to 355 | 26 |

Only 3 of the slowest had neither a checkout ahead nor over 5% withheld. Time is withheld only from a core that has work, so a stampede raises that share too, and **144 ms is a lower bound for dedicated cores, not an estimate.**
The logs have no collections or compactions. On a pinned core, young collections were under 2% of the busiest intervals, and the disk cache's writer 0.4%.

## Would another order help?

A model replays the real arrivals on one core. A checkout takes 10 ms and 15 ms a megabyte, which is the mean CPU time there; another job takes 8 ms, and goes first. Nothing ends before 97 ms. Its p99; p99.9, in ms:

| CPU time | In order of arrival | By arrival plus 3 times the job's work | Shortest first |
|---|---|---|---|
| 1.2 × | 162; 247 | 178; 273 | 204; 368 |
| As measured | 126; 186 | 138; 207 | 152; 274 |
| 0.9 × | 110; 159 | 119; 173 | 130; 242 |

Today's order is the best of those, and the tail is proportional to the CPU time, or steeper.

## The core in a stampede

The busiest 4 s of a profile, on ext4:

| Part | % | Within it |
|---|---|---|
| The job's process | 37 | `openat` 39%, `mkdirat` 22% |
| The host cache | 43 | zstd 15%, the kernel 11%, SHA-256 about 10%, the compiler 6%, collections 4%; no Java method over 1.5% |
| Containers, the driver, deletions, idle | 20 | |

## Changes

Two hosts run the same jobs at once on two pinned cores, with a heap of 256 MiB, 80 ms from the stores, while 20 changesets land a second. The driver checks exit codes. The jobs are the real run's stampedes, one after another,
and sped up, since these cores are faster. A p99 is the third or fourth slowest job. The other cores had a load average of 90 to 140.

**A ring buffer of verified content.** The jobs of a stampede often select the same directories, and each decompressed and hashed them again. `DecodedBlobs` kept 2 MiB [for one reader](missed-blob-decoding.md), less than many
a small checkout has, so it could also evict what its reader needed next. It now keeps 16 MiB outside the heap, for every reader. Each cell is one pair: before, and after.

| | CPU of the host's request threads, s | p99, ms |
|---|---|---|
| Stampedes on tmpfs, 14 checkouts a second | 7.40; 7.09 and 8.43; 7.08 and 7.55; 6.96 | 150; 140 and 180; 162 and 148; 144 |
| Stampedes on ext4, 7 a second | 5.16; 4.79 and 4.78; 4.39 and 4.68; 4.37 | 236; **310** and 223; 223 and 211; **268** |
| Two hosts' ordinary small jobs, ext4 | 4.7; 4.5 and 4.3; 4.2 and 3.7; 3.7 | 264; 225 and 157; 165 and 206; 191 |

It saves 4 to 8% of those threads in a stampede, which is about 3% of the core; the pair with 16% also differed in its compilers' work. A fleet's run cannot resolve that.
With only large jobs, both variants on one core took 8.9 and 8.8 s. On separate cores, with small jobs too, the one pair took 16.8 and **20.3** s, but that core's job processes were also 11% slower.

The tails on ext4 follow the jobs' own CPU time, which jumped from 20 ms to as much as 120 in either variant. The likely cause is [the scan of recently deleted inodes](host-tail.md#changes), 12% of the jobs in the profile, on a disk that other work shared.
The real hosts show no such jumps: a lone checkout of 3.7 MB computed for 46 ms at the median and 58 at the 90%.

| Also tried, one pair each | Result |
|---|---|
| C2 for all methods | 21 s of CPU against 8 in the first 40 s, and a p90 of 241 ms against 166 |
| One carrier of virtual threads instead of 4 | 6% less CPU in those threads, but the p90 of checkouts went from 149 to 195 ms, and the p99 of single files from 147 to 187 |

**Wrong guesses:** that unpaced background work, or a job that waits behind another's wait, made the tail. The core was idle for 2% of the profiled intervals.

## What stands in the way

A stampede of six checkouts of 3 MB is 300 ms of a real host's core, and the jobs' own processes, which are mostly in the kernel, take over a third of that. The host's part has no large item left. Only a cache of whole encoded responses,
for jobs with equal selections, would remove much of it, for about half of a stampede's jobs. It was not built.
