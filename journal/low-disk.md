# A history larger than the disks

## The problem

Eviction could not keep a history within a disk. A range had up to 16 GiB whatever the disk, eviction waited for the end of a backlog and for 7 days, and sealing stopped 256 MiB above the point at which
writes stop. An import writes faster than a store seals, so it would fill the disk and leave no space to seal in.

## A wrong lead

An import of the 22 GB tip had been stopped with [21 GB in the store for 4.4 GB of landed objects](real-size.md), which looked like a fivefold overhead. At a tenth of that size there was none:

| Time | Landed | The database |
|---|---|---|
| 64 s | 67 commits, under 0.21 GB of Git's objects | 1,834 MB |
| The end | 2,000 commits, 2.1 GB | 2,229 MB, and 247 MB of Raft's files |

The importer converted 2,048 commits ahead, and had already uploaded the binaries. The store held the result, early. The full size was not run again.
That lookahead does matter on a small disk, since a store can seal only what has landed, so it is now limited to 64 MiB.

## Decisions

| Decision | Reason |
|---|---|
| A range has at most a sixteenth of the disk, rounded down to a power of two | Ending a range when space runs low would give each store other bounds, and the bucket three copies of every pack |
| On a low disk, age is ignored, and only full ranges are sealed | A partial range adds packs and garbage, and cannot be evicted |
| Each range is evicted and its space returned before the next | A backlog otherwise holds all its ranges twice |
| An import's batch waits until every store with a low disk has finished sealing | Reserving space for sealing would refuse all lands. The leader's own disk is not enough, since nothing else slows the log for a follower |
| The leader commits empty entries meanwhile | Space returns only with the next snapshot, which needs a new log index |

The first attempt had ranges of an eighth, sealed partial ranges, and let the import continue before the snapshot. It stopped for good at 578 MB of history, with no space to seal in. The changes were not timed separately.

## Result

`scripts/recovery/history_exceeds_the_disks.py`, one run, at a load average of 100 to 330 on 32 cores, so the times say little:

| | |
|---|---|
| History; each of three disks | 5,184 MiB in 5,282 commits; 1,024 MiB, of which at least 97 stayed free |
| Import; replacement of the leader under load | 825 s; 45 s |
| Beside 1,025 lands, files at random old commits | 1,489 with Git's id and none wrong. 295 requests got a 503 or no connection, and every logged 503 for a read came from the store being replaced |
| The bucket, without `retention_days` | 2.9 times the history: log, packs and checkpoints |

The history is generated, and nearly all binaries, and the bucket is a directory. **A history of source code cannot do this.** Eviction moves only blobs, and for Django those are a fraction of the [database](../docs/operations.md#sizing).

## What remains

- With free space, sealing still waits for blame, which derives an import more slowly than it lands. Up to 100,000 changesets can be loose, so Django's database peaked at 1.8 GB, and at 3.5 GB with the files that its snapshot kept. Sealing first would make blame read packs in the order of main.
- The commits of tags and branches do not wait for space, and are sealed only with the next range.
- Followers with a low disk do not slow ordinary lands.
