# Shortest job first on a host's core

## Problem

On [500 machines](where-the-time-goes.md), the p99 of small checkouts was 1,715 ms beside large jobs, against 194 alone and 250 required. Most of it was the wait for the host's one core.

## Method

A host, its jobs in containers and their driver share one pinned core, with a heap of 256 MiB and 440 MB of cache, on ext4. Two variants run at once on two cores, with the same jobs. The repository has 300,000 files,
50 changesets land a second, and the region cache is 80 ms from the stores. These cores are about twice as fast as the fleet's, so a host gets two hosts' share of the trace. Latency counts from when a job was due.
The driver checks exit codes, not content. The upstream tiers shared their cores with other work, so some of each tail is theirs.

## Each change

Every large job as a checkout, 50 s, 344 small and 30 large jobs, in ms. Each row is one pair: before, and after.

| | Small p50 | p90 | p97 | Large p50 | Mean |
|---|---|---|---|---|---|
| Ranks by the size known so far, in order of arrival within a factor of 4 | 126; 114 | 295; 227 | 362; 328 | 2,158; 3,243 | 2,379; **4,332** |
| Least remaining work, extrapolated from the paths walked so far | 139; 111 | 322; 165 | 441; 246 | 2,875; 1,189 | 3,160; 2,353 |

The walk learns each path's size only when it gets there. With that lower bound, every new large job overtook the older ones until it had grown to their rank, and all ended together.
