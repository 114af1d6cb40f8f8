# Round trips of a commit and a land

## Problem

From another region, a one-file `piton commit` took 6.6 round trips of wall time and `piton land` 2.0.

With 200 ms between a region cache and its central cache, the counters showed the causes. A land sends one request out of the region; the
rest of its time is local work, since the feed brings the new changeset while the response travels. A commit sent five: the draft, and then
four misses, because the feed carries no drafts and the workspace read the draft back level by level to update its index.

## Options

| Option | Requests that a commit waits for | Decision |
|---|---|---|
| Fetch the draft's changed paths in one request before the update | 2 | Not built |
| Return the new trees in the response | 1 | Not built: it changes the protocol of every tier |
| Derive the new index entries from the files that were sent | 1 | Built |
| A shared cache prefetches the trees along a new draft's paths | 2 by itself, by reasoning | Built |

Deriving alone would only move the misses to the `piton land` that follows, which compares the draft with the landed changeset. The prefetch
is off the commit's path and is complete before that land's response arrives. It also serves a commit that names an uploaded blob, such as a
rename or a file over 256 KiB, for which the workspace still reads the draft.

## Result

Wall time in ms with a 200 ms round trip, on a machine at a load average of 30 to 60, without AOT caches. The first run of a new daemon is left out.

| Command | Before | After | Requests that it waits for |
|---|---|---|---|
| `piton commit` | 1,246 to 1,336 | 269 to 308 | 5, then 1 |
| `piton land` of that draft | 305 to 345 | 305 to 362 | 1 |
| `piton land` of an edit | 353 to 387 | 348 to 400 | 1 |

The remaining 70 to 200 ms are the scan, the synced writes of the workspace's state and the quorum's write on a busy disk; they were not
profiled. `WriteRoundTripsTest` counts the requests.

## The draft comes back with its id

[D34](bug-d34-commit-rerun-after-edit.md) made a commit read its draft, since its key may have named another one. That was a second request, and at a follower that had not applied the draft yet, a read index too.
The client cannot derive the draft, whose time the leader sets. Caches now ask their upstream for a `DraftBundle`, which has the changeset and the pages of a list of up to 256 files, and verify and keep them. The commit's read is then a hit
in its host. Stores forward drafts by the earlier request, since their leader may be of 0.6.0. `WriteRoundTripsTest` counts 1 request for a commit of 31 files.
