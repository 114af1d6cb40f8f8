# Mounts on one core, while 50 changesets land a second

## Problem

On 30 one-core machines at the [peak load with large jobs](where-the-time-goes.md), the hosts saturated: a large job's median was 10 s, and the p99 of small checkouts beside them 1.9 s.
The benchmark of mounts had met its targets, with 30,000 files and a few lands between jobs. Here 150 changesets land between two mounts of a host.

## Method

One host's share of that load (26 large jobs of 335,000 files in all, and 500 small ones, in 90 s) on the repository of 300,000 files, with the host, its jobs and the simulator pinned to one core.
Variants ran side by side, once each, on a machine with a load average of 50 to 130. Counts are exact; CPU times vary by about 20% between cores.

## Each change

| Large jobs only, each row on top of the last | Host's CPU, s | FUSE requests | Misses | Upstream requests |
|---|---|---|---|---|
| No readahead by the helper | 35.4 | 371,000 | 9,911 | 13,226 |
| A new base view for every mount | 17.0 | 193,000 | 776 | 2,783 |
| A miss runs its queued batch, one prefetch thread, and a credit of 4 MiB | 16.9 | 192,000 | 347 | 2,113 |

| With the small jobs | Host's CPU, s | Helper's | FUSE requests | Misses | Upstream requests |
|---|---|---|---|---|---|
| Before | 52.2, with a profiler | 6.1 | 393,000 | 10,456 | 15,655 |
| **All that was kept** | 32.3 | 0.1 | 193,000 | 1,065 | 4,235 |
| The same, but a miss ignores queued batches (its core was busier) | 48.9 | 0.1 | 192,000 | 8,253 | 14,589 |

- **Deltas were the cause.** The kernel lists a changed directory in every layer that has it, so the host needs its old versions too. Nothing fetched those ahead, and each was a request:
  174 a second from one host, which would be 170,000 from the fleet. A delta saves a listing only where an earlier job has been. With 40% shared, it breaks even at about 2% of the directories changed,
  and for identical jobs at a third. The base now lasts for one changeset per 4,000 files, which changes about 3%. The fetch of what earlier jobs had read stops at the same distance.
- **A job outran its own prefetch.** It walks in another order, so it missed object by object while its batches were queued. That matters only on a backlogged host, which is when it hurts.
- **The helper's readahead** reads all of the named paths, also for a job that reads a tenth. It needs a spare core, so it is off with two or fewer.

## Priorities

On 60 machines, 20 for each nice value of the FUSE and prefetch threads. Small checkouts, as the host cache timed them:

| Nice value | p50, ms | p90 | p99 | Computing or waiting for the core, up to p90 |
|---|---|---|---|---|
| 0 | 166 | 744 | 4,509, all on one machine | 96 |
| **6** | 143 | 435 | 1,444 | 66 |
| 15 | 137 | 429 | 1,384 | 56 |

15 gains little more, and would starve a mount beside busy processes of the same scheduling group. It is [still needed](shortest-job-first.md#each-change) now that mounts pause for small jobs.

## What failed

| Try | Result |
|---|---|
| C2 for all methods, without profiles | 62 s against 52, of which 13 s compiling |
| The JVM's default tiered compilation | Pinned: 32.2 s against 32.3, of which 7 s compiling, so it looked like a gain for a long run. On 20 machines against 20 it saved nothing after 2 to 3.5 minutes (30% of the core against 29%), cost 15% against 8% in the first minute, and one host never caught up |
| A young generation of 48 MiB instead of 16 | The collector took 1.0 s instead of 2.6. On separate machines that was below the noise, and small checkouts alone had a p99 of 261 ms against 226. Not kept |
| A credit of 4 MiB for each miss | No CPU gain, and four times the waste for a job that reads scattered files. Not kept |

**Wrong guess:** that decompressing and hashing the unread nine tenths was the cost. Source files are 1.2 KB on the wire, and zstd was 3.5% of the core. Requests cost, not bytes.

The profile that is left is flat: no Java method has over 0.6% of the core. The kernel takes more than the JVM, in the job's own lookups through overlayfs and FUSE.
