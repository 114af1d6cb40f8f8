# A wide land reaches the caches before main moves

After a land of 5,000 scattered files, small checkouts in every region waited 1 to 3 s, for 3 to 8 s. [Earlier options](direct-reads.md#a-land-of-5000-files) at the cache gained nothing.
**The feed now sends the land's blobs and trees while the stores replicate them. That cut the p99 around the land from about 2.2 s to 0.2 s.**

## Where a job waited

One store, central cache and region cache held 300,000 files on tmpfs. The caches had heaps of 512 MiB. The region cache had two cores, and the other two nodes shared two.
A client on a busy machine's other cores made 50 lands and 300 checkouts a second. It used no host cache, and the links had no delay.
Two lands of each kind, in ms from the land's response:

| | Before | Now |
|---|---|---|
| The blobs reach the region | On request, after the event | -2,600 to -570 |
| The trees reach the region | Half of them with the event | -770 to 0 |
| The land's event | 6,300 to 6,500 objects, 4.7 MB | 22 to 30 objects, 0.27 MB |
| The store has built it | 136, 164 | 74, 98 |
| The region has applied it | 790, 950 | About 160 |
| Jobs are normal | 2,250 to over 3,000 | About 500 |

**A wrong premise:** the event did not hold all trees. The land writes about 13,000, and the event's 4 MiB ended at half. So a job missed trees and blobs, and for the first 0.8 s also the root of every later tip, since the feed is one ordered stream.

Any event that starts when main moves is late. It has over 10 MB to read, send and verify at three tiers, while a read of main passes them in a few milliseconds.
But the land has already spent about 2 s replicating those objects, in upload entries of at most 512 KiB that the leader paces.

## The design

- **Each replica turns an applied upload into a feed event without changesets** (`AppliedUploads`). A central cache stores and relays it. The wire format is unchanged: 0.6.0 takes such an event for a heartbeat, and loads the objects on request.
- **A wide event, of over 256 files, leaves out what was sent,** and skips such a subtree whole. A smaller event stays complete, and so does the event of a reader that is over 16 tips behind.
- **A tip overtakes pending uploads, unless it is wide.** Small lands then do not queue behind a wide one's data, and a cache that has a tip still has its objects.
- **Everything is optional and bounded.** Objects are verified by their ids, and no read of main depends on the feed. A cache that has missed an upload loads the files as before.

| Bound | Value | Reason |
|---|---|---|
| Entries that are sent | Those with a tree, or with 16 objects | Large files' chunks and small drafts stay off the feed |
| Bytes | 128 MiB, refilled at 2 MiB/s | A replica cannot tell an import, or an upload that never lands, from a land |
| Events kept for a slow reader | 32 MiB or 1/32 of a store's heap; 1/8 of a central cache's `cache_memory` | The reader skips older ones |
| Ids remembered as sent | 65,536 | Older objects are sent again |

Not built: announcing the staged root and letting the caches pull. A pull took a second at the central cache alone, so the leader would have had to delay the land by a guess.

## Results

A switch in the store alternated the variants in the same processes. Each cell is one land, and counts the checkouts from its request until 5 s after its response, about 2,200.

| | p99, ms | Checkouts over 100 ms |
|---|---|---|
| Before | 2,054; 1,868; 2,318; 2,789. In a fifth, the first after the start, jobs failed | 1,047; 806; 1,348; 1,251 |
| **Now** | 258; 189; 303; 213; 174 | 252; 221; 178; 140; 121 |
| The land of a draft, before | 1,873. Another, of 5,074, began with the client overloaded | 839 |
| The same, now | 315; 301 | 267; 353 |

The p99 before each land was 27 to 83 ms. The region cache's CPU time is about the same. The land took 1.9 to 3.9 s against 1.4 to 3.6, probably since the store shares its cores with the central cache.

| Cost elsewhere | Result |
|---|---|
| An import of 1.3 GB beside both caches, three pairs on four cores | 75 to 88 s without uploads in the feed, 76 to 78 with them. Each cache used 33 to 38 s of CPU time either way |
| A land of 500,000 small files, at 100 checkouts a second, once | 42 s. Checkouts had a p99 of 255 ms, and neither cache had a full collection |
| A wide draft | Its trees reach the caches too, and again when it lands: 21,000 to 25,000 in all |
| Caches of 0.6.0 under a new store | Two lands of 2,500 files checked out exactly. They load the whole land on request |

**Faults.** Two simulations on three stores had six wide lands each, of about 600 and 3,000 files. Each land was followed within 2.5 s by a fault: a killed leader, follower or central cache,
a paused central or region cache, or a partitioned region. No job failed, and every promise held.

## Tried on top, and not kept

| The same land | Checkouts over 100 ms |
|---|---|
| As it is | 228; 338 |
| A job waits for the feed beyond 100 ms, while events arrive | 481; 262; 84 |
| The central cache relays an event before it indexes the paths | 272; 172 |
| Both | 413; 104 |

**A feed that is 500 changesets behind,** as [after a heal](heal-of-a-region.md), still gets one truncated event. The feed and the checkouts stopped for 10 s, with lands of 6 files, and then resumed.
The first round of each variant is left out, since the compilers were still running.

| | Checkouts over 100 ms, of 1,500 | Mean |
|---|---|---|
| As it is | 337; 144; 481; 241; 309 | 302 |
| All trees and blobs in events of 256 KiB, before the changesets | 395; 102; 93; 245; 236 | 214 |
| That, and jobs wait while events arrive | 200; 258; 251; 406; 88 | 241 |

The ranges overlap. Those objects cannot be sent early, and reading them takes the store 200 to 300 ms in either form. That setup has no delay and no backlog of jobs, so it does not rule out a gain across regions.
Uploads in the feed do not change what a lagging reader gets, so the heal was not timed again.

## What stands in the way

- **The land's event still takes 130 to 350 ms to reach the region,** and a job waits only 100 ms for the feed. The store and each cache in turn decode the 5,000 paths, for 30 to 140 ms each on these cores.
- **While the trees arrive, the median checkout takes up to 100 ms instead of 10,** for about 0.7 s. The caches parse 13,000 trees, and the store and the central cache compete for two cores. The two were not separated.
- **Not measured:** a feed across regions. A tip overtakes only the uploads that are not yet in the socket, so on a slow link it can wait behind a few MB.
- A land past the byte budget, or of a draft whose blobs preceded a cache's subscription, is loaded on request as before.
