# Sealing: each store packs what main replaced, with no log entry

## The problem

[Packs](packs.md) reach Git's size, but seven obstacles kept them out of the store. The first decided the design: the repair of a damaged majority merges the records of stores, so packs seemed to
have to be identical, and therefore replicated.

## Options

| Option | Verdict |
|---|---|
| The leader writes packs, followers copy them, and an entry records them and deletes the loose copies | Not built. An entry that needs files must wait for a transfer, or be applied differently by a store that lacks them. It also needs a protocol for that transfer, and for a store that was down |
| An entry records only the bounds of a range; each store builds it | Not built. The bounds can be computed from main, so the entry adds nothing |
| **Each store seals by itself, at bounds that are a function of main** | Packs are a physical form, like RocksDB's tables. No entry can be applied differently, since no object ever becomes unreadable. Files come out equal on all stores, which saves transfers, and nothing relies on that |

What removed the first obstacle: **the ids of a range follow from main**. A damaged pack needs no identical twin. `SealedRepair` walks the range's changesets, one level of missing trees in each round,
and gets the objects by id from any store, whether that has them loose, in other packs or in its log.

| Choice | Reason |
|---|---|
| Seal what a range *replaced*, less its last root | The tip is never copied, and is read as before. Sealing what a range *added* would store the tip twice: 22 GB of the required 90 |
| The deletion of loose copies takes its ids from the recorded pack's content | One pass is both a second read-back and the way to resume after a crash |
| When the last range is written again, its old packs are compared with the new ones object by object | A revert can return an object to the last root, so that the new packs lack it while it has no loose copy. It is copied back |
| Frames of 256 KiB for trees | Walks read trees one after another. Django's packs and indexes take 73.5 MB this way, without the tip; the format's benchmark had 75 MB with 4 MiB frames and the tip |
| Pack reads do not enter the mean that detects a slow disk | Decoding takes 1.5 ms, and a mean above 0.2 ms moves every read of the tip to other threads |
| RocksDB rewrites only as many blob files as half of the spare space allows | The last snapshot keeps the old files, so a migration could otherwise fill the disk |
| A backup trusts files that it has checked, for a week | The store caches each file's SHA-256 by inode and time, and hashes it again before any transfer. A first backup that failed its check is never trusted |

A mistake that a system test caught: the incremental check read the new files by name after opening the checkpoint, whose own compaction had already deleted some.

Two more changes followed:

- **Drafts and branches.** Once tags were imported, the objects of their commits stayed loose, and Django's database was 838 MB. A range now also takes what changesets off main added: 558 MB.
- **A stale plan.** Bounds that were planned before a snapshot arrived could be applied to the snapshot's ranges. The sealer now checks that they continue the catalog that it changes.

## Results

Django on one store, single runs at a load average of 80 to 190 on 32 cores. Sizes are exact, and times are rough.

| | Before | After | Target |
|---|---|---|---|
| Database, main alone; Git's trees and blobs take 137 MB | 1,120 MB in 0.6.0, which had no Git ids | 316 MB, 2.3 × | 1.5 ×: missed |
| With tags; Git's pack takes 294 MB | | 558 MB, 1.9 × | |
| A backup after one land, against the first | 0.9 × | 1.6 s against 15.8 s, 0.10 ×, with a JVM that had no AOT cache | 0.05 ×: missed at this size |
| `verify`, against `verify --full`, main alone | | 4.0 s against 9.0 s | |
| Lands and reads while sealing | | Not measured | Within 10% |

A later run with tags, on six shared cores and without an AOT cache:

| | First | After one land |
|---|---|---|
| Database, against Git's 294 MB | 316 MB, 1.07 × | |
| `store compact` | 81 s | 2.7 s; it was 111 |
| `verify` | 15.0 s | 1.7 s |
| `backup` | 24.3 s and 313 MB | 2.2 s and 89 KB: 0.09 × the time, missed |

`scripts/measure-storage` ran once to its end, at scale 0.05 on six shared cores. During a compaction, which seals on more threads than routine sealing, lands fell from 867 a second before and 1,256 after to 829.
Their p99 rose from 11.9 and 8.7 ms to 17.3, and that of reads from 8.8 and 7.3 ms to 13.8. That missed the 10%, and led to [pacing](sealing-pace.md).

A compaction now leaves growth of under a 64th of the last range loose. Beginning a new range for it was built first, and failed the test that packs depend on main alone:
a store that missed the compaction would have had other bounds for ever. A routine `verify` trusts unchanged files for a week, as a backup does, but still reads every upload's key for its digest.

## What stands in the way

| Obstacle | Next step |
|---|---|
| Git's original trees and commits, which the archive keeps as uploads, are never sealed | Add the archive's blobs to a range |
| A miss reads one block of each range's index: 1,800 after five years at 40,000 lands a day | Merge the indexes of full ranges |
| A day's range has few versions of each file in a large repository | Seal a month's ranges again as one. The replacement of the last range is already that operation |
| A repair stores a damaged range loose before it seals it again, which can take 14 times its space | Seal in the repair |

## The thresholds of 0.7.0

| | Rule |
|---|---|
| When | A changeset is an hour old or 100,000 behind the tip, its blame and Git ids are derived, and the disk has up to 256 MiB beyond its reserve |
| A low disk | With free space for under three ranges, and under twice RocksDB's objects, a store seals and evicts regardless of age, and each batch of an import waits for that |
| Ranges | A changeset weighs 8, 2 for each file, and its content. A range ends at a weight of 2²⁰, or at most a sixteenth of the disk and 16 GiB. The last one is written from 2¹⁶ on, and again whenever it has doubled. Stores with similar disks therefore write equal files. `store compact` leaves growth of under a 64th loose |
| Steps | Write, sync and read back the files; link them into `current/`; record the range; delete the copies in RocksDB. After a crash, the store resumes or deletes the files |
| Space | Returns when a quarter of RocksDB's objects are deleted, and the next snapshot has followed their rewrite |
| Reads | A sealed blob takes about 1.5 ms, unless its frame is cached in a sixteenth of the heap. A miss reads 4 KiB of each range's index |
| Scrub | A store hashes its packs at 8 MiB/s, a tenth of the time. Damage makes it recover from its peers; an only store raises an alert |
