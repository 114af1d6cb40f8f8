# Independent check of parallel Git ids, pruning and early sealing

The question: do parallel derivation, rebuilt id lists, parallel reads of clones, the two connections for reads of main, the
bucket's pruning and imports on low disks keep [the guarantees](../docs/guarantees.md)? The checker wrote none of them. Every trial ran once, with 3
stores and heaps of 512 MiB (a host: 256 MiB), on 20 shared cores at a load of 30 to 180, so times show only orders of magnitude.

## Method

Four writers recorded each acknowledged land, draft and branch land, in deep paths and in one sharded directory. Beside them, three
readers compared main on every node with the highest sequence that any client had seen, and two cloned from random nodes: whole,
blobless or shallow. Each clone had to pass `git fsck --strict`, include every earlier land, have the recorded blob ids, and give each
changeset and draft the commit id that any node had given before.

## Fixed

**One wrong clock deleted the retention window.** The pruner and a checkpoint's time used the leader's own clock, and a leader begins with a
pruning pass. With `retention_days = 1`, one follower two days ahead and two kills of the leader, the bucket went from 331 segments and 2
checkpoints, all minutes old, to 16 and 1. `--to-sequence 100` then failed for good; a restore of everything still worked. A clock that is behind
would do the same later, by dating a checkpoint too early.

| Option | Verdict |
|---|---|
| Rely on the handover for a wrong clock | It was in place, and the pass came first |
| The bucket's modification times | A directory takes them from the same clock |
| Prune only at a time that a majority confirms, and date a checkpoint like an upload | Chosen: it is the rule of the collection of uploads |

`ArchiveTest.pruningMeasuresTheRetentionByTheClockOfTheMajority` fails without it. On the fixed build the skewed store won one of 14 elections and
deleted nothing, but it led for under a second, so that trial proves little.

**`git:COMMIT` of an imported tag was a 503 in an outage,** since a cache asked the stores whether main had imported the commit meanwhile.
Catching the error would leave the request no time. The question is now an optional lookup, like `git_id`, and without an answer the cache takes the changeset that it has
served. With all stores paused, three reads took 3.0, 0.25 and 0.25 s. The cost: while the stores are slow, such a commit can name the tag's changeset
instead of main's. `CachedGitIndexTest` fails without it.

## What held

| Trial | Result |
|---|---|
| 3 pauses, 3 kills (2 during `store compact`), 2 wiped stores, 4 compactions with eviction | 2,453 lands, 1,090 drafts, 19,903 reads of main, 11,951 of old files, 161 clones and 254 fetches of drafts: none wrong or stale. `verify --full` passed |
| Two old versions redacted, after every node had served them | 12 whole clones were refused; 12 blobless ones could not fetch the blob |
| No bucket, after eviction and a restart | Shallow and blobless clones worked, so id lists were rebuilt without it. A whole clone from a store got an error that names the bucket |
| All stores killed at the first deletion of a checkpoint, of a file and of a segment | After each, restores reached the tip and a sequence after the base. The next leader finished the pass |
| A cluster restored from that bucket | 6 clones and 150 drafts on 3 stores had the same commit ids |
| Django's first 10,200 commits, 49 tags and a branch, on disks of 700 MB; a leader killed, a store wiped, one killed while sealing, the importer killed 6 times | 20 or 21 early seals a store. The clone had the source's refs and passed `fsck --strict`; `verify --full` passed |
| click: an existing clone pulls after sealing, pushes two drafts, lands them and rebases | Worked. Clones from 5 nodes had the same main and tags and passed `fsck --strict`; the script's timeout ended the sixth |
| `sim run --observe-main`, stores in 3 regions; the leader paused, frozen, slowed, killed, and cut off in each direction; a region cut off | 6,064 jobs, no error, every promise kept. Outside the cut region no job took over 1.9 s. A first run failed only because its trace had Git jobs, which `--jobs sdk` rejects |

## Fixed afterwards

**4 of 8 concurrent clones of that Django were refused** with "the plan memory is in use": see [clones wait in turn](clones-wait-in-turn.md).

**The pruner did not check its base,** and the scrub reads only the last checkpoint, so pruning could delete the checkpoint that replaces a damaged one.
It now hashes the base's files first, except the packs that the scrub has read within a week. A damaged checkpoint is passed over for the one before it.
A whole trial restore was rejected, since it needs the repository's size on the leader's disk. The log after the base is not checked: a gap there
stops a restore from an earlier checkpoint too. The cost is one download of the database for each base and leadership.

**A failed read of the bucket put Caffeine's stack trace, which is not JSON, into the log.** The cache now holds a failure as a value that expires at once.

## Not fixed

- Small reads beside 8 concurrent clones of that Django all succeeded. Their p99 rose from 17 ms to 62 ms on the host, and to 110 ms on the store.

Not tried: S3, power loss, cancelled clones, and a history large enough that derivation lags for long.
