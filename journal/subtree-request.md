# One request for a whole subtree, against trees and then missing blobs

## Problem

A host that misses a tree cannot know which blobs below it it holds. Asking for the whole subtree is one request, but repeats
those blobs. Asking for trees first repeats no blob, but takes up to three requests. `ColdPathPredictor` chooses by path, and
had only been counted in a unit test.

## Results

The variants `always` and `never` are in `7687bee`, "Try the losing sides of four cache trade-offs". They ran at the same time on the
same jobs, as in [the feed comparison](feed-push.md#method), on a shared machine. Hosts start empty, and cache 16 MiB. Counts are
of all traffic from a region's hosts to its caches except the reads of main.

| | **Predicted** | Always the subtree | Always trees first |
|---|---|---|---|
| Light trace: requests, three runs | 2,470 to 2,486 | 2,394 to 2,403 | 4,201 to 4,211 |
| MB | 223 to 224 | 356 to 358 | 200 to 201 |
| Checkout p50, ms | 98, 97, 89 | 98, 97, 89 | 98, 97, 89 |
| Checkout p99, ms | 161, 178, 105 | 165, 201, 102 | 167, 221, 102 |
| Peak trace: requests, one run | 7,631 | 7,189 | 12,971 |
| MB | 730 | 1,128 | 640 |
| Checkout p50; p99, ms | 91; 193 | 91; 161 | 91; 171 |
| Light trace before [hints](host-miss-path.md): requests, one run | 3,215 | 2,441 | 4,283 |
| MB | 223 | 362 | 205 |

## Decision

The prediction stays. It is within 7% of the fewest requests and within 15% of the fewest bytes. Each fixed rule is worse by more
than half on one of the two.

The wrong guess was that the choice would show in latency. It does not: these requests stay inside the region and overlap the
80 ms read of main, and the differences at p99 are within the noise. What it changes is the work of a 1-core host, where
[a request costs about 1.3 ms](host-miss-path.md), and the bytes that a region cache encrypts. The hosts shared one process here, so
their CPU time was not measured by variant, and loopback has no bandwidth limit.

## The upper tiers

Region and central caches always ask for trees first, since they normally hold the tip and miss only a few blobs of an older
changeset. `UpstreamRequestsTest` counts the requests in a real cluster. They are equal at depths 1 and 15.

| Upstream requests | Host | Region | Central |
|---|---|---|---|
| A file at an id that no cache holds | 1 | 2 | 2 |
| A checkout at such an id | 1 | 3 | 3 |
| `piton cat` at main on a cold host, with the read of main | 1 | 1 | 1 |
| `/v1/file`, `/v1/archive` or `piton checkout` likewise | 2 | 1 | 1 |

A read of main adds one to the first two rows. A region cache that is still warming therefore takes 3 requests for a file and 4
for a checkout, where a host takes 1 and 2. Requesting whole subtrees until the tip is warm would close that; it was not built.
