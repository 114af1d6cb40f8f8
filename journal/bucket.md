# The bucket: an archived log, with checkpoints

## The problem

A restore lost every land since the last backup. The goal is at most 2 s, with no write that waits for object storage and no conditional write.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| The leader uploads committed entries as opaque bytes, read back from its Raft log | A queue in memory, fed by the apply thread: it needs a bound and a spill, which the log already is. With opaque entries and whole checkpoints, a new entry type or column needs no change here |
| Every key states a fact about committed state, and by default nothing is deleted | [Pruning](bucket-upkeep.md) needs names that are never reused, or a deposed leader's late delete loses data. A checkpoint follows as many bytes of log as it has, so the bucket stays within about twice the log |
| Keys count down | With ascending keys, a new leader lists up to 250,000 segments to find the end: 250 requests, or several times the 2 s |
| A segment's key has the start of its gapless run | Otherwise a new leader cannot tell that its predecessor began after a gap and died before the checkpoint |
| A new cluster's log starts at entry 1, so it needs no first checkpoint | The guarantee then holds from the first land |
| The policy is an object of its own | A restore to an early sequence would have to read all the later log to find it, and could not pass a gap |
| A restore refuses to choose among histories, unless one continues the others from their end | "The newest" is a trial restore as often as it is the real one |
| The AWS SDK is in `lib/s3`, under its own class loader | On the class path, each lookup of a resource or a service opens its 30 jars, in every JVM |

## Hazards found by reading

- A store applies entries from memory, so its disk can still hold a deposed leader's entries at those indexes. The archiver reads nothing until the disk has an entry of the current term.
- `LogReader` silently starts at the log's first entry. The archiver has a method of its own that reports a gap.
- An only store with an old disk reuses indexes under the same history id. A replay across both branches would skip lands without an error, since their expected tips differ. A new leader therefore compares the bucket's last entry with its own, and begins a new run if they differ.
- `store compact` asked for snapshots in quick succession, and each drops the log before the previous one. They are now 3 s apart.

A test found one more: after a damaged file, the restore deleted its work directory while other downloads were still creating files in it.

## Eviction

| Decision | Reason |
|---|---|
| Only packs of blobs leave the disk | No entry's effect reads a blob, so applying never reads the bucket, and eviction needs no entry. The one exception was the Git archive's check that a blob exists, which now takes only the upload record |
| A peer confirms a file by a call, and first reads a new random value of the caller's | Stores write equal packs. With a directory on each machine, each would otherwise confirm its own upload |
| A write that names an evicted blob carries it again | A later copy in the background leaves a window in which the tip needs the bucket |
| Only the newest 256 open drafts keep their whole root | Forgotten drafts on every base would keep every version of every file, loose |

## Results

MinIO behind a proxy that adds a round trip of 30 ms, at a load average of about 85 on 32 cores.

| Measure | Result |
|---|---|
| Three stores killed at once under 300 lands/s, every disk deleted; two runs | The restore lacked the last 0.17 s and 0.04 s, and had the acknowledged id at its tip |
| `/v1/archive` from a store at 8 evicted revisions of Django, 130 to 677 files, in turn | 0.16 to 0.89 s, and 0.16 and 0.27 s for 319 and 266 files. Later ones may have found frames cached. Every file had Git's SHA-1 |

Django is one range, so that is the best case: a checkout reads the blocks of several ranges one after another.

`scripts/measure-bucket` repeats both through the commands, on six cores that other processes also used. The disaster lost the last 0.18, 0.30 and 0.05 s of lands, at 120 to 290 lands/s.
The checkouts go through a host and two caches that have just started empty, to directories of 200 to 400 files of Django's first 12,000 commits. Every file had Git's SHA-1.

| Load average | Median of 15, s | The first | The worst other | Over 1 s |
|---|---|---|---|---|
| 85 | 0.35 | 2.2 | 1.0 | 1 |
| 124 | 0.63 | 1.6 | 1.3 | 3 |
| 206 | 0.65 | 1.6 | 5.2 | 5 |
| 190 | 0.64 | 2.9 | 1.7 | 5 |
| 190 | 0.55 | 3.5 | 2.3 | 4 |
| 140 | 0.98 | 2.8 | 2.1 | 7 |

The evicted packs have only 19 MB, so later checkouts may find frames cached. The bucket's part of the time was not separated from the wait for a core.

## Next

- Fetch the frames of a walk in parallel, and give cold reads an admission class.
- Merge segments.
- Bring evicted packs back when `evict` is turned off, and delete the loose copies that a closed draft no longer needs.
- Let a witness's repair read the bucket. It now needs a peer with a database if an evicted range's index or trees are damaged.
- A restore replays its log loose, so it needs space for the checkpoint and about as much again.
- Not tried: AWS itself and a power loss below the file system. The crash tests copy a database's files at each step.
