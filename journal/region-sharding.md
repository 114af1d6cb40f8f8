# Every region cache holding everything, against sharding

## Problem

Each of a region's caches holds the whole tip, and a host uses one of them. Sharding would multiply the region's capacity by its
number of caches, but a checkout would need all of them.

## The alternative

The variant `shard` is in `7687bee`, "Try the losing sides of four cache trade-offs". Sharding trees would make a walk one request
per level, so every cache keeps the trees, and blobs are sharded by id. A cache admits from the feed, and warms, only its own blobs.
A host asks its usual cache for trees and then all owners for the missing blobs at once. If an owner is down, another cache loads
the blobs from the central cache.

The variants ran at the same time on the same jobs, with the light trace and the method of
[the feed comparison](feed-push.md#method), three times on a shared machine. A region has two caches. After 33 s and 1,118 reads, one
of them is killed in every region for the remaining 12 s and 400 reads. The tip is about 195 MB compressed. Latencies are of checkouts.

## The tip fits in one cache's memory (512 MiB)

| | **Replicated** | Sharded |
|---|---|---|
| p50, ms | 117, 95, 88 | 119, 95, 88 |
| p99, ms | 396, 143, 114 | 483, 181, 105 |
| Fetches by hosts | 1,814 to 1,832 | 3,094 to 3,112 |
| CPU of the region's caches, s | 14.3, 14.0, 14.6 | 14.8, 16.5, 17.8 |
| One cache dead: p90, ms | 100, 98, 90 | 202, 204, 189 |
| p99, ms | 138, 123, 99 | 314, 292, 271 |
| Requests between regions | 102 to 106 | 398 to 412 |

## It does not fit (160 MiB)

| | Replicated, no disk | Sharded, no disk | **Replicated, with its disk** |
|---|---|---|---|
| p90, ms | 175, 179, 175 | 96, 91, 94 | 96, 92, 94 |
| p99, ms | 271, 282, 281 | 135, 105, 112 | 119, 103, 118 |
| Requests between regions | 929 to 1,119 | 322 to 329 | 318 to 327 |
| One cache dead: p90, ms | 158, 178, 95 | 199, 186, 185 | 100, 91, 90 |
| p99, ms | 280, 267, 183 | 307, 271, 267 | 115, 99, 97 |

The disk cache was probably served from the page cache, so the last column is its best case.

## Decision

Replication stays. Sharding wins in one case: the tip exceeds one cache's memory *and disk*, but fits the region's. The full-size
tip is about 22 GB compressed, so one disk holds it. Everywhere else sharding costs 70% more fetches by hosts and up to a fifth more CPU
time. It also turns a cache's death, which replication hides, into an extra round trip between regions for at least a tenth of all
checkouts. Two copies of each shard would fix that, and halve the gain in capacity.

The extra fetches arise because no cache can answer a whole subtree: an unsharded region whose hosts always ask for trees first ran
beside these, and had 3,140 to 3,147. The count understates sharding's cost, since one fetch of blobs is an HTTP request to each owner.

One earlier run, on an older build, is left out: the load generator was starved and started jobs 1.8 s late, and all three variants
had a p50 above 3 s after the kill.
