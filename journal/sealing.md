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
| Seal what a range *replaced*, less its last root | The tip is never copied, and is read as before. Sealing what a range *added* would store the tip twice: 22 GB of the brief's 90 |
| The deletion of loose copies takes its ids from the recorded pack's content | One pass is both a second read-back and the way to resume after a crash |
| When the last range is written again, its old packs are compared with the new ones object by object | A revert can return an object to the last root, so that the new packs lack it while it has no loose copy. It is copied back |
| Frames of 256 KiB for trees | Walks read trees one after another. Django's packs and indexes take 73.5 MB this way, without the tip; the format's benchmark had 75 MB with 4 MiB frames and the tip |
| Pack reads do not enter the mean that detects a slow disk | Decoding takes 1.5 ms, and a mean above 0.2 ms moves every read of the tip to other threads |
| RocksDB rewrites only as many blob files as half of the spare space allows | The last snapshot keeps the old files, so a migration could otherwise fill the disk |
| A backup trusts files that it has checked, for a week | The store caches each file's SHA-256 by inode and time, and hashes it again before any transfer. A first backup that failed its check is never trusted |

A mistake that a system test caught: the incremental check read the new files by name after opening the checkpoint, whose own compaction had already deleted some.
