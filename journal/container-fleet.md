# The main job in containers, on separate machines

## Problem

Every earlier fleet figure needed a warm daemon that a host's jobs shared. A CI job has a container of its own, so it started a JVM.
No fleet had run such jobs, or run with slow servers by design.

## Method

Five stores, two central caches and six region caches have 4 cores each. Hosts have one core, 22 MiB of cache and no disk cache, in three regions
80 ms apart, and get the peak load per host from their first job on. Each host makes its share of a 1,000-host fleet's merges, and three further machines
make the rest of the 50 a second. Those also fill the region caches before the hosts start. Every run begins with new processes and the stores' state after the import.
Variants run side by side on interleaved hosts, since the machines' CPU time for the same work differs by a factor of 1.6.

Latencies are p50, p99 and maximum in ms. A checkout is one of main, with up to 500 files and 5 MB. CPU time is per checkout, and includes the 0.67 other reads that come with one.

## From a JVM per job to the host cache

One run each on 30 hosts, each with its own trace. The checker passed each but the third, of which five histories were not collected.

| Code | Jobs | Checkout at peak | One file p99 | Checkout p99 in the first 30 s | With slow servers |
|---|---|---|---|---|---|
| `5e8f82a` | Containers, at 4% of the load | 2,665; 15,378; 15,529 | 12,260 | | |
| `5e8f82a` | A shared daemon | 103; 199; 391 | 139 | 10,082 | 128; 312; 543 |
| `4774ae2`: the host cache runs the command | Containers | 104; 178; 330 | 157 | 1,221 | |
| `9d00fc9`: new routing and the warm-up, with the options below | Containers | 100; 162; 299 | 127 | 340 | 99; 162; 294 |

On an idle host, a checkout by id took 861 to 1,485 ms with a JVM, or 49 to 76 times `tar x`. In the host cache it took 33 to 42 ms, or 1.06 to 1.37 times.

## Where the CPU time goes

**Wrong guess:** that one JVM instead of two would reach 30 ms. The machine's total went only from 50 to 48 ms: the daemon's 29 became 10 more in the host cache and
13 more in the job's process. From `perf` on four hosts and JFR on four others, at `4774ae2`:

| Part | ms | Detail |
|---|---|---|
| The job's process | 16.5 | 92% in the kernel: creating files 33%, writing 21%, directories 19% |
| The host cache's virtual threads | 17.0 | zstd 27%, writing the response 9%, sending upstream requests 8%, SHA-256 4%. The rest is flat |
| Its collector, TLS reads and Jetty's selector | 5.7 | Decompressed content was 43% of the 15 MB/s allocated |
| The tunnel | 2.7 | 4.2 among 106 machines |
| Kernel threads | 5 | Includes the deletion of the jobs' files |

Decompressing into one buffer (`07a8c2c`) cut the collector from 1.3 to 0.9 ms. Side by side the host cache's total stayed at 23.0 against 23.1, since newer routing added 0.3.
The same checkout, repeated on an idle host, takes only 6 ms more than `tar x`. Under load half of the objects miss, and the processor's caches are probably cold.

## JVM options of a one-core host

Two runs at `4774ae2`, with 6 and 10 hosts for each variant, from 60 to 120 s. With about 1,100 and 1,900 checkouts, a p99 varies by 15 ms between equal variants.

| Variant | Host cache's CPU, ms | Of that, collector | Checkout p90; p99 | One file p99; beside the stores |
|---|---|---|---|---|
| Before | 24.3 | 2.4 | 127; 174 | 153; 89 |
| The AOT cache trained on every hosted command | 24.8 | 2.5 | 124; 163 | 143; 98 |
| With that, C2 also for Piton's per-file packages | 24.7 | 2.5 | 123; 172 | 146; 113 |
| The heap touched at the start | 22.0, 22.7 | 1.2, 1.3 | 120, 122; 158, 173 | 141, 152; 88, 79 |
| 4 carriers | 23.5 | 2.4 | 115; 168 | 139; 66 |
| **Both** | 24.3, on the slowest machines | 1.4 | 119; 186 | 136; 67 |
| Both, with 16 carriers | 22.3 | 1.3 | 116; 161 | 132; 56 |

- **Carriers.** A virtual thread is not preempted, so a read of main waited while a checkout decompressed its files. With several carriers the kernel
  preempts them. It shows in one file's p99, and not in a checkout's. 16 may be a little better than 4, but admission control pauses large answers
  only while threads wait for a carrier, and more carriers weaken that.
- **The touched heap.** Young pauses alternated between 3 and 13 to 23 ms. The long ones promoted into a new huge page, which these virtual machines
  take 10 ms to supply. The old generation grows by 1 MB a second, so the heap is resident after 8 minutes anyway. Touching it costs 2.5 s at the start.
  [It had failed](host-compilation.md#what-failed) on a host that is pinned on a large machine, so it applies up to 8 GiB.
- **Wrong guess:** that C2 would pay now that the host runs each checkout's per-file loops. It saved 1.6 ms and spent 2.2, and took 38 ms more per checkout in the first 30 s.
- **Wrong guess:** that the AOT cache's missing commands slowed a new host. The training still had to change, since the daemon's classes had dropped out of the client's cache.

## The order of checkouts

From another region, a checkout that had its host to itself had a p99 of 135 ms. With up to 400, up to 800 and more files of other checkouts in flight, it was 154, 200 and 414.
So two schedules were tried, and neither is kept.

| Schedule | Checkouts | p99 with; without | Larger checkouts' p99 with; without |
|---|---|---|---|
| Large checkouts pause while a small one writes | 5,400 each, on 30 hosts | 174; 164 | 289; 252 |
| One at a time in order of arrival, with a lease of 80 ms | 25,000 each, in a crossover on 90 hosts | 164; 166 | 196; 208 |

**Wrong guess:** a queue model on the recorded arrivals predicted that the order of arrival would lower the p99 by 16 to 20%. The model has no waits for the upstream, during which
a lease holder leaves the core idle, and no differences between machines; which of these matters is unknown. The code is in the commit
"Write a one-core process's downloads in order of arrival". Two hosts of the second crossover run were not ready at its start, so that run is unchecked.

## Three runs on 90 hosts

They ran at `16ee4d9`, with the seeds 88101 to 88103, for 210 s each. Their checkout p99s of 169 to 198 ms are worse than the 162 to 169 of the runs before, on nearly the same
code. They have other seeds, and the first has 314 files per checkout against 270 to 285. The hosts' own p99s range from under 100 ms to over 300.

**The third run missed with slow servers:** 328 ms against 198. Region 1 had a p99 of 419, and the others 152 and 191. Its hosts had left the delayed cache, as designed, but the machine of the
other cache then became slow for a minute. A UDP probe to another process on it took 8 to 16 ms instead of 3, and that process's timer fired 20 to 51 ms late instead of 7. Region 2's
cache had the same load and neither symptom. The slowness outlasted the injected delay, and spoiled the next two faults too. With two caches in a region, one slow machine leaves no margin.

**A cut** heals more slowly than required. The first waiting read is answered after 0.5 to 0.9 s, and then each host has about 15 waiting checkouts to finish on its one core. After a cut of 30 s
the median read was under 150 ms after 2.25 s, and reads that had passed their deadline had ended with exit code 4. One earlier run with such cuts lacked a fault mark in its trace,
so the checker, which found no violation, failed it for answering only 97.4% of the jobs.

### At peak

From 30 to 90 s, over all three runs, in ms.

| Job | p50 | p99 (each run) | Maximum | p99 beside the stores | Required p99 | Goal |
|---|---|---|---|---|---|---|
| Tip checkout | 100 | **182** (185, 169, 198) | 656 | 160 | 160, missed | 125 |
| One file | 98 | 136 (134, 135, 138) | 495 | 64 | 135, missed | 110 |
| Blame | 104 | 192 (199, 188, 189) | 496 | 80 | 160, missed | 120 |
| Land request | 99 | 222 (211, 221, 242) | 1,064 | 113 | 300 | 150, missed |
| Tip checkout in a stampede | 102 | 230 | 593 | | | |
| Larger checkout | 101 | 248 | 409 | 250 | | |
| Tip checkout in a new host's first 30 s of jobs | 104 | 352 (317, 327, 419) | 3,101 | | 500 | 250, missed |

A host is ready 12 s after its start at the median, and 24 s at most; its jobs begin 3 to 15 s later. The tail comes from checkouts that overlap on the host's one core.
The stores used 3.7 of their 20 cores and the region caches 3.5 of 24. A host had 52% of its objects cached, and 9% of the merges conflicted.

A host machine spends **45 to 48 ms of CPU per checkout**, the other reads included, which misses the required 30. The host cache takes 23, the job's process 16, the tunnel 4 and
kernel threads 5. That leaves out the load generator, the containers, and 9 ms of the virtual machine's own agents.

### With faults

At the same load. Each cell has the three runs.

| Fault | Measure | Result | Required | Goal |
|---|---|---|---|---|
| One central cache, and one cache in each region, send 30 to 60 ms late | Tip checkout p99 from 2 s after the onset, against none | 0.95, 1.01, 1.66 × | 1.15, missed in one run | 1.05 |
| A region cache is killed | Tip checkout p99 in the next 10 s | 227, 206, 293 ms | 250, missed in one run | 160 |
| A follower is killed | The same | 176, 155, 312 ms | 250, missed in one run | 160 |
| The leader is killed | Longest gap between two lands; between two reads of main | 0.98, 0.70, 0.76 s; at most 0.58 | 2 | 1 |
| The leader is paused | The same | 0.83, 0.75, 0.59 s; at most 0.53 | 2 | 1 |
| A region is cut off for 5 s | From the heal until its median read is within 15% of normal | 1.5, 1.75, 2.0 s | 1.5, missed in two runs | 0.5 |

During the first three faults of the third run, the machine of one region's other cache was slow too, so that region had no fast cache.

One run at commit `66acf07` degraded one cache of a region. That region's tip checkout p99 was 174 ms without a fault, 174 with the cache paused, 204 with 1% packet loss,
238 with a cap of 50 Mbit/s, and 247 with 48 busy loops on its cores.

## Left

- The checkout p99 and the CPU time miss their requirements. The job's process and the kernel alone take 21 ms, so 30 ms needs a host cache that costs a quarter of today's.
- A blame from another region has a p99 of 185 ms even with no checkout in flight on its host. That is about two round trips; the cause was not examined.

## The figures of 0.2.0

Three runs of 416 s and 224,000 jobs each on 90 hosts, at commit `840e0f6`, with seeds that no tuning had used. The figures are from the half of each run that had default settings.
No job failed, and the checker, with [clock probes](../docs/simulator-clocks.md#probes), found no violation. This version has not run on 1,000 machines.

- Every read is one `piton` command in [a container of its own](../docs/simulator.md#containers), and writes real files to ext4. A tip checkout has up to 500 files and 5 MB.
- Hosts have one core, 4 GiB, 22 MiB of cache and no disk cache. Each gets 5 jobs/s, and in a stampede 5 more within one second of every ten.
  Three further machines bring the merges to 50 a second.
- Five stores, two central caches and six region caches have 4 cores each. The three regions are 80 ms apart, and a third of the hosts are beside the stores. Region caches start with the tip.
- The machines are virtual. Their network is a user-space tunnel that adds 2 to 5 ms a hop. Their processors differ by up to a factor of 2, and are shared with other tenants.

### At peak

One central cache, and one cache in each region, send 30 to 60 ms late. Figures are in ms, over 30 s of each run. "Remote" is the two regions away from the stores.

| Request | p50 | p99 (each run) | Maximum | Remote p50; p99 |
|---|---|---|---|---|
| Tip checkout | 101 | **204** (208, 219, 189) | 731 | 105; 217 |
| One file | 98 | 163 (161, 167, 165) | 471 | 103; 171 |
| Blame | 102 | 170 (163, 178, 166) | 371 | 107; 178 |
| Land request | 98 | 256 (309, 230, 256) | 1,725 | 102; 309 |
| Tip checkout in a stampede | 102 | 219 | 532 | |
| Larger checkout | 104 | 278 | 795 | |

A checkout's tail comes from checkouts that overlap on the host's one core, above all where the hypervisor withholds that core: with default settings, the p99 is 157 ms on the half of the hosts
with the least steal time, and 354 on the worst eighth. A host had 52% of its objects cached. The stores used about 3 of their 20 cores, and the region caches 3.4 of 24.

| Measure | Value |
|---|---|
| Tip checkout in a new host's first 30 s of jobs, p50; p99 | 105; 338 ms (352, 303, 351) |
| CPU time of a host machine per checkout, other reads included | 44 to 47 ms: the host cache 20, the job's process 16, the tunnel 4 and kernel threads 5. That omits the load generator and the virtual machine's agents |

### By merge rate

Remote regions, with no server delayed: p50; p99 in ms. The first row covers 50 s of each run, and the others 15 s.

| Merges/s | Checkout | One file | Blame |
|---|---|---|---|
| 50 | 106; 232 | 103; 162 | 108; 189 |
| 5 | 101; 239 | 99; 165 | 103; 185 |
| 0.5 | 101; 201 | 100; 144 | 101; 155 |

### With faults

At 50 merges/s. Each cell has the three runs.

| Fault | Measure | Value |
|---|---|---|
| The delayed caches above | Tip checkout p99 from 2 s after the onset, against none | 1.05, 1.07, 0.78 × |
| A region cache is killed | Tip checkout p99 over 12 s | 245, 200, 192 ms |
| A follower is killed | The same over 14 s | 217, 229, 184 ms |
| The leader is killed | The longer [stall](../docs/simulator.md#the-effect-of-a-fault), of reads or of lands | 0.65, 0.78, 0.64 s |
| The leader is paused | The same | 0.61, 0.60, 1.60 s |
| A region is cut off for 5 s | From the start of the heal until its median read is within 15% of normal | 2.25, 1.5, 5.5 s |

The network itself took up to 0.7 s to heal. The 1.60 and 5.5 s followed the election of the slow leader.

In one run at commit `66acf07`, one cache of a region was degraded. That region's tip checkout p99 was 174 ms without a fault, 174 with the cache paused, 204 with 1% packet loss,
238 with a cap of 50 Mbit/s, and 247 with 48 busy loops on its cores.

### An idle host

Each command runs in a new container, alternately with its peer. The figures are medians of 30 on each of 12 hosts, with 317 files that the host has cached, at commit `16ee4d9`.

| Command | ms | Peer | Ratio |
|---|---|---|---|
| `piton checkout` by id | 32 (22 to 39) | `tar x` | 1.23 (1.09 to 1.33) |
| `piton checkout` of main, beside the stores; elsewhere | 38; 99 | `curl \| tar` | 0.46; 0.67 |
| `piton cat` | 21; 98 | `curl` | 0.58; 0.89 |
| `piton ls` | 25; 102 | `curl` | 0.72; 0.92 |
| `piton blame` | 21; 98 | `curl` | 0.62; 0.89 |

### Repeating the runs

They used `scripts/fleet/peak.plan` of that commit, the repository seed 71933, and the trace seeds 93101 to 93103.
