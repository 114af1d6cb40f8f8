# One read of main, and no hint in a fetch

## Problem

`Repository` had three reads of main and two types of hint, and `CacheRepository` converted each type to the other. The SDK discarded one of them,
so the simulator's single file did not take the path of `piton cat`. The same class chose its tier in 21 branches.

## Design

`readMain(MainRequest)` returns a `TipBundle`. The request lists what its caller reads next. `HostCache` and `SharedCache` differ by overriding, the
fetch's two tier-specific parts are a `FetchPolicy`, and the feed is a `FeedSource`.

| Option | Result |
|---|---|
| One kind of read: "the content of these paths, less a base" | Not built. A host cannot tell a file from a directory before it has the trees, so a warm archive would receive 256 KiB that the host holds |
| **Four kinds in one record** | Chosen. `/v1/file` now takes the single request of `piton cat`. The cost: the region resends a file that the host holds, and a file above 256 KiB is fetched after the tip instead of during the wait |
| A new endpoint | Not built. The kinds are a trailer that is absent for what 0.1.0 could express, so a host sends the same bytes as before |

`piton blame` made four requests in sequence at a new tip: main, the changeset, the blame and the file. It now asks for the file in the bundle, which
brings the changeset, and makes two. Putting the blame itself in the bundle would save the second, about one round trip inside a region; it was not built.

## `Want.Changes`

A host named the version of a path that it held, and the region appended what had changed. [host-miss-path.md](host-miss-path.md) introduced it, and
[read-gains.md](read-gains.md) found fewer requests but no CPU gain. It also came close to a client listing what it has.

Thirty one-core hosts ran container jobs at the peak load per host, 15 with each build, for three periods of about 2,200 checkouts per cell. The halves were
swapped in the second period. The first period's responses were not checked.

| Period | Build | p50; p90; p99, ms | The same beside the stores | Host CPU, ms | Upstream requests | KB |
|---|---|---|---|---|---|---|
| 1 | With | 101; 117; 171 | 44; 80; 133 | 25.0 | 3.94 | 290 |
| 1 | Without | 100; 118; 171 | 46; 79; 148 | 25.4 | 4.36 | 268 |
| 2 | With | 102; 122; 271 | 46; 92; 244 | 25.7 | 3.96 | 287 |
| 2 | Without | 100; 115; 155 | 46; 76; 138 | 24.2 | 4.29 | 274 |
| 3 | With | 100; 118; 180 | 44; 73; 113 | 25.4 | 4.06 | 328 |
| 3 | Without | 101; 121; 245 | 49; 84; 146 | 27.6 | 4.30 | 314 |

The slower half of the machines lost, whichever build it ran. The hint saved 0.3 requests per checkout and cost 5% more bytes. The one sign in its favor is the median
beside the stores, by 0 to 5 ms, which is also what a region with local reads would see. It was removed in "Remove the hint of what changed from fetches" (`96a317bb`).
A node still skips the hint of a 0.1.0 host.

## The request for a recent tip

It stays. Only a host that has seen no tip for 30 s sends it. Without it, that host's checkout in a region without local reads would start its transfer and its
writes after the 80 ms of its read of main, instead of during them.
