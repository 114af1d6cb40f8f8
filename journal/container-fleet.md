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
