# The tail on a one-core host

## Problem

The [first run on separate machines](first-fleet-run.md) had a tip checkout p99 of 621 ms after long warm-up, and of 7 to 13 s
before it. The caches and stores were nearly idle. The tail was the queue for the host's one core.

## Roofline

A checkout of 260 files and 110 directories, on a host that misses half of them:

| Work | ms of CPU | Source |
|---|---|---|
| The kernel: inodes, directory blocks and zeroed pages on ext4 | 14 | A script that only creates such files; 6 on tmpfs |
| zstd and SHA-256 in the command | 4 | Its profile |
| The same in the host cache, for its misses | 2 | Its profile |
| TLS and the network tunnel | about 4 | Estimated from the tunnel's CPU time |
| Sum | 24 | |

A read of main took 100 ms from another region: 80 between regions, and 4 to 5 for each of the four other hops through the
tunnels. A checkout's CPU time hides behind it until checkouts overlap. With 3 a second and 6 in a stampede, four or five do so
once in a hundred, so the p99 is about 100 ms or five service times, whichever is more.

## Method

Two hosts, each pinned to its own core, ran the same 318 jobs at the same time, one with each variant, with CPU time read
per thread. That machine had a load average of 40 to 110, and its latencies were useless. Latency comes from 30 one-core machines
at the peak load per host. Three further machines ran the merges: in the first run each host had made 33 times its share of them.

## Changes

CPU ms in 59 s on a pinned core, one simultaneous pair each:

| Change | Before | After |
|---|---|---|
| C2 only for hashing and ciphers, and thresholds at a tenth: compilers of the three JVMs | 6,780 | 1,880 |
| The same: everything but the compilers | 19,080 | 19,740 |
| [The tip bundle](tip-bundle.md): host cache and command | 11,080 | 10,270 |

**C2.** A method that runs once per request reaches C2's threshold after a quarter of an hour, so C2 worked in bursts throughout
every run, and all that time most methods ran as C1's profiling code. C1 alone is no answer: without the SHA-256 and AES-GCM
intrinsics the host cache took 13.4 s against 7.4. A compiler directives file selects packages, but prints a line that cannot be silenced
without hiding the JVM's errors. A node limit of 1 makes C2 give up at once, after which the JVM compiles the method without
profiling. It applies on one or two cores.

**Metrics.** A scrape decrypted the key store to report the certificate's expiry, and the simulator scraped every second.
Together that was 18% of the host cache's samples. The expiry is now read when the file changes, and hosts are scraped every 10 s.

**Recently deleted inodes.** Without a journal, ext4 skips inodes that were deleted lately, by scanning the block group
from its start for each new file. That was 15% of the command's samples in one profile, and the command's system time ranged from 3 to
18 s between runs. Marking the staging container as a top directory spreads checkouts over the groups. A script that creates
400 entries and deletes them in batches took 15.9 to 22.3 ms without the mark and 13.5 to 16.6 with it, and its slowest run 68 against 26.
When each tree was deleted just before the next was made, the mark changed nothing. On the fleet the scan is 0.7% of the samples.

**A queue.** A run that began at the peak rate with new daemons collapsed on three of 30 hosts, with a median of 28 s on one.
Concurrent checkouts took the core from the compiler, so the code stayed slow and more of them piled up. Checkouts now
write one per core, in order of arrival. The first design gave each 100 ms and let none wait past 500 ms, which would have switched the queue off in
exactly that collapse. A checkout now keeps its permit while it makes progress, up to 600 files.

**Young generation.** [CLOCK eviction](host-miss-path.md) made a host's young pauses 35 to 56 ms. With 16 MiB and early promotion they are 5 to 10.

## On 30 machines

Tip checkouts of up to 500 files, in ms. Each row is one run, with new daemons.

| Code | Measured period | p50 | p90 | p99 | One file p99 |
|---|---|---|---|---|---|
| `a0eaae0` | Third run, after minutes of load | 120 | | 621 | 248 |
| Without the queue | 30 to 90 s after the peak began | 114 | 169 | 405 | 206 |
| Without the queue | The first 50 s, at peak from the start | 121 | 2,615 | 32,294 | 11,022 |
| With the queue | 45 to 95 s | 109 | 139 | 232 | 171 |
| With the queue, another trace | 35 to 125 s | 105 | 134 | 256 | 160 |

The rows with the queue also measure later, and the tail falls for two minutes while C1 finishes, so they overstate its gain.
In the periods that both runs share, from 30 to 90 s, the 5-second p99s were 219 to 609 ms without it and 191 to 367 with it.
A [later comparison](read-gains.md#a-one-core-host) times each change by itself. At peak from the start, the queue made no difference there,
and the longest pause was 19 ms against 28.

## What failed

- **Scheduler hints.** Halfway through the last run, a third of the hosts put their compiler threads into `SCHED_IDLE`, and another third
  also gave their I/O threads 0.1 ms slices. The p99 went from 237 to 192 ms and from 371 to 248, but from 272 to 213 on the
  untouched third. Neither was adopted.
- **Wrong guess:** that verifying twice on one machine was the cost to remove. It is 2 ms; requests, compilers and the kernel were each larger.
- **`vfork` for the simulator's jobs** would save one `exec` per job. JDK 25 deprecates it as unsafe, so it was removed unmeasured.

## What limits it now

On a typical machine a checkout's share is about 50 ms of CPU: 27 in the command, over half of it in the kernel; 14 in the host
cache; 8 to start the processes of it and of the other jobs; and 5 or less in the compilers. That is twice the roofline, and the
machines differ by a factor of 1.8 among themselves.

A fresh host is much worse: its first jobs take 2 to 5 s while three JVMs start on one core, and at the peak rate it
needs about 30 s to settle. Compiled code in the AOT cache would cure that; JDK 25 stores only profiles.
