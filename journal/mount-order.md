# Mounted jobs in order of least remaining work

## Problem

On one-core hosts that were 70% busy, mounted jobs had medians of 2.1 to 4.7 s, where one alone takes 0.5 to 1.2 s. They shared the core equally, so all that overlapped ended together.
[Checkouts were already ordered](shortest-job-first.md).

## Design

A mount is a job of the same `JobScheduler`. A thread's every 16th request asks for its job's turn, and without one its reply waits on a virtual thread, for 250 ms at most. The prefetcher takes the batch of the lowest rank first.

| Question | Choice | Rejected, without a run |
|---|---|---|
| Whose request is it? | That of its thread's mount namespace, identified by the first id in `/proc/TID/mountinfo` | The view: mounts share the base and all files. `/proc/TID/ns/mnt`: a host that is not root cannot read it. The thread alone: a build of many processes would never count as starved |
| How large is the job? | Half of its named paths' checkout, or 4,096 requests. Beyond the estimate, the rank grows again | Oldest first: at these sizes one job of 100,000 files would delay every other |
| Does it need the core? | For a lease that its requests earn, 0.26 ms each and 20 ms at most, and not during a miss | The thread's state in `/proc`: a job that computes would delay the others |
| When does it end? | With its lease. After 5 s without reads, the next ones are a new job | At the unmount: an agent's old reads would rank it last for ever |

## Method

[That of the checkouts](shortest-job-first.md#method), on tmpfs, with four variants at once on four cores, at a load average of 25 to 80. Each trace has 41 to 85 large jobs in 40 to 60 s, so its p99 is its slowest job.
The driver checks exit codes, not content; no job failed. Equal variants differ by up to 25% in the mean, and by 66% on an overloaded core.

## Before and after

In seconds. Each cell has the runs before, then those after.

| Core busy | Mounts, p50 | Mounts, mean | Large checkouts, mean | All large, mean | Slowest | Small p99, ms |
|---|---|---|---|---|---|---|
| 65% | 0.78; 0.51 | 1.26; 1.00 | 1.08; 0.97 | 1.23; 0.99 | 13.3; 10.8 | 126; 119 |
| 82% | 1.54; 0.72 | 2.90; 2.03 | 1.09; **2.13** | 2.57; 2.05 | 20.7; 20.3 | 190; **250** |
| 85% | 0.83, 1.14; 0.74, 0.61 | 1.16, 1.41; 1.30, 1.06 | 1.14, 1.20; 1.25, 1.04 | 1.15, 1.37; 1.29, 1.06 | 5.9, 5.9; **10.4**, 5.6 | 183, 136; 141, 138 |
| 88% | 1.55, 1.40; 0.79, 0.86 | 2.01, 2.04; 1.36, 1.42 | 1.65, 2.08; 1.84, 2.13 | 1.95, 2.04; 1.43, 1.52 | 9.6, 8.3; 8.5, 8.3 | 160, 149; 153, 170 |
| Overloaded, beside a busy loop that halves the core | 7.4; 2.8 | 8.4; 4.4 | 5.1; **8.4** | 7.7; 5.3 | 23.7; 20.4 | 498; 446 |
| Overloaded by half | 9.3, 10.2, 14.3; 3.2, 3.0, 2.3 | 10.8, 13.4, 17.8; 6.7, 5.7, 3.4 | 2.3, 2.4, 2.6; **10.9, 10.7, 6.6** | 8.8, 10.8, 14.2; 7.6, 6.9, 4.1 | 37, 40, 47; 35, 33, 26 | 220, 168, 257; **345, 230, 432** |

- **Large checkouts lose** in a backlog. They used to outrun the mounts, whose threads have a nice value, and now wait for the smaller ones.
- **The slowest job gains little.** It waits for the whole backlog in any order.
- In the last row, the slowest small jobs fall in the seconds around the one full collection. Before, that collection came after the last small job.

## Options

The commit "Try variants of ordering mounted jobs" has these as system properties. Mean of all large jobs in seconds, one run each, with the chosen value first.

| Option | Result |
|---|---|
| A miss ends the lease, or not | 1.70; 2.08 |
| Named paths count as half of their checkout, or as all | 2.05; 2.31, and 0.99; 0.98. Kept, since a job that reads a tenth makes a third of the requests |
| A longest lease of 20 ms, or 50 | 2.05; 2.75, and 0.99; 0.94 |
| A lease of 16 ns a byte, or 48, on a halved core | 5.3; 8.9, though that core also took 13% more CPU time for the same jobs |
| 4,096 requests without named paths, or 2,048 | 5.3; 5.1 |
| Every paused thread polls for expired leases, or only one | 4.1; 4.2 and 6.9. In a microbenchmark with 40 paused jobs, one poller saves 1.2% of the core. Not kept |

The order of the prefetcher's batches was not measured by itself.

**Wrong guess:** that a miss should keep its lease, since most of it is the host's own work on the fetch.

## Other jobs

One run each, with `tar` or `grep` on whole top-level directories.

| Case | Result |
|---|---|
| `SIGKILL` for a job that waits behind a smaller one | It exits after 0.17 to 0.30 s, in four tries |
| Beside a mount that reads a file every 50 ms | 7.5 s before, 7.6 after |
| Three jobs on four cores, the last one's end, with the single poller | 5.5 and 3.2 s before; 5.0 and 3.7 after |

## On real machines

On [60 one-core machines](where-the-time-goes.md#after-ordering-a-hosts-jobs), every second host had this order, in one run of 110 s. Both halves were about 60% busy, with 949 and 947 large jobs. Their jobs differ, so a row's medians differ by chance too.

| p50; p99, s | Without | With |
|---|---|---|
| All large jobs | 1.62; 32 | 1.46; 32 |
| Mounts that read a tenth | 1.23; 38 | 0.95; 22 |
| Mounts that read a chain | 1.83; 32 | 1.58; 24 |
| Mounts that read all | 2.02; 31 | 2.47; 62 |
| Large checkouts | 1.56; 22 | 1.54; 31 |
| Small checkouts beside them | 0.116; 0.48 | 0.116; 0.47 |

It moves time from the short jobs to the long ones, and gains a tenth at the median, which is less than on the pinned core. It is the default, since the gain there grew with the load, and it cost small jobs nothing here.

## What stands in the way

- Order saves no CPU time. A job's [cost](mount-cpu.md) still sets the tail.
- Reads from the kernel's caches, and processes with under 16 requests, are not paced. Jobs in one mount namespace count as one.
- A deferred request may hold a page or a name that a smaller job needs, which then waits until its own lease expires.
- A miss runs its fetch out of order. The estimate without named paths ignores the sizes of the directories that the job lists.
