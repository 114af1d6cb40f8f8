# Compiling once on a one-core host

## Problem

With [C2 limited to hashing and ciphers](host-tail.md), the compilers were still a quarter of a host cache's CPU time in the first
minute at the peak load. Each method was compiled by C1 with profiling code, offered to C2, and compiled by C1 again. Code that runs
once per request spent minutes in the first form, whose counters are further cache misses. AES-GCM ran partly without its intrinsics.

## Method

Each host is pinned to a core with its daemon and its jobs, which are real processes. It has 22 MiB for objects, two region caches
over TLS, and a central cache 80 ms beyond them, with 50 merges/s. Variants replay the same jobs at the same time. The options were
explored on a shared machine, one run each, and then [timed on an idle one](host-request-cost.md#each-change-by-itself).

## Options

A host cache's CPU in ms for 60 s with 192 checkouts, after 25 s of warm-up:

| Option | All threads | Compilers |
|---|---|---|
| Thresholds at a tenth (before) | 4,040 | 976 |
| The same, with C2's thresholds lower still | 3,390 | 531 |
| No profiling tier: the interpreter offers a method to C2 after 16 calls, C2 declines, and C1 compiles it | 3,810 | 222 |
| **The same, ignoring the AOT cache's profiles** | **2,730** | **144** |

The third row was expected to be the gain. There the thread that decrypts took 1,161 ms against 306 in the fourth. The likely cause is
that the recorded profiles request the profiling tier for the methods that the training run compiled.

## The threshold

4 calls was chosen first, since it was 2% better than 16 in one run, and 30 checkouts in sequence on a new host were no slower than before.
That test was too weak: a new host that gets the peak load at once builds a queue while it compiles its start-up code.
Checkouts in the first 30 s of new hosts, in four rounds with the cores rotated, on the shared machine:

| Options | p90, ms | Slowest, s |
|---|---|---|
| The JVM's default thresholds | 411, 245, 307, 186 | 2.9, 2.1, 2.4, 1.8 |
| Thresholds at a tenth (before); this host also ran the simulator's untimed reads | 1,211, 738, 1,892, 948 | 4.6, 3.4, 5.4, 3.8 |
| Compiled once, after 4 calls | 463, 826, 512, 727 | 3.1, 4.3, 3.5, 3.8 |
| **Compiled once, after 32 calls** | **434, 353, 317, 192** | **3.0, 3.1, 2.2, 2.2** |

After the warm-up the two are equal: 2,510 and 2,540 ms at 4, and 2,570 and 2,430 at 32. The daemons took 3,800 to 3,830.

## Huge pages

Jobs evict the TLB between requests, and a miss is expensive in a virtual machine. With `-XX:+UseTransparentHugePages` for the heap
and the compiled code, the host cache took 4 to 12% less CPU time in four runs, and the resident memory was equal: 196 MB for
the host cache, and 132 against 128 for the daemon.

The cost is in pauses. While the old generation grows for the first time, some young collections take about 8 ms longer, which matches one
first touch of 2 MiB on these machines. The collector then took up to 340 ms a minute instead of 190. At the peak load that growth lasts about 12 minutes
on a host with 4 GiB. The option was not compared on separate machines.

## What failed

One run each, on the shared machine.

| Option | Result |
|---|---|
| More inlining in C1 | 3% less in requests, but twice the compiler's time and 24 MB more memory |
| `-XX:+UseCompactObjectHeaders` | 3% less in the host cache and nothing in the daemon, which is within the noise. It needs its own AOT caches |
| A young generation of 6 or 3 MiB instead of 16 | The median pause fell from 12 ms to 3.4 and 2.5, the longest only from 25 to 16, and the collector took up to half more |
| Promoting at the first collection | 250 against 281 ms in the collector, within the noise |
| `-XX:+AlwaysPreTouch` | The heap is a share of the machine's memory, so a host that is pinned on a large machine did not start in time |
