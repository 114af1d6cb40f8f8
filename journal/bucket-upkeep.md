# Scrubbing and pruning the bucket, and the policy of a restore

The [independent check](storage-check-0.7.0.md) left three gaps: a partial loss showed only at a restore, the bucket only grew, and a restore of an earlier history undid later redactions.

## The scrub

| Decision | Alternative, and why not |
|---|---|
| The leader checks what a restore of everything would read: its last checkpoint, and the log after it | The whole log is up to 80 million objects a year, and no store could repair an old one |
| Any damage is repaired by a new checkpoint, and the lag grows until that is complete | Writing a segment again needs the Raft log, which keeps only about 128 MiB |
| A pass lists everything, and reads for at most a minute | A pass that read everything would delay a checkpoint by hours. Listing finds a deletion within 5 minutes, at one request for 1,000 keys |

`ArchiveTest.scrubRepairsAPartialLoss` deletes or damages a segment, a manifest or a file, sees the restore fail, and then sees it succeed.

## Pruning

Files under their SHA-256 alone cannot be deleted safely: a leader may find a file present and list it, while a former leader's deletion is still on its way.

| Option | Verdict |
|---|---|
| A Raft entry condemns files | Not built. It cannot bind another history that shares the file |
| Each checkpoint uploads all its files | Not built. Under steady load that is the 22 GB tip every 28 hours |
| **A file of RocksDB is under its history and the index of the checkpoint that uploaded it** | Later checkpoints list it from there. Only keys below the index of an expired checkpoint are deleted, and nothing writes those again. Packs stay under their hash, and are never deleted |

It is off by default, since a restore is promised to reach any sequence. It runs only after a scrub has read the last checkpoint and its log.
A pack that a checkpoint listed and a longer range then replaced stays for ever; those add up to at most the size of the ranges.

## The policy

The bucket cannot tell a trial restore from production, so "the newest history's policy" could take a trial's trust rule, or its `unredact`. The restore instead adds the denials of
every history that no restore has continued from its end, and grants nothing from them. The cost is that a lifted redaction can return, and must be lifted again.

## A land that names an evicted blob

Its bytes are only in the bucket, so either this land or a later read of the tip must wait. The land does, and fails with a 503 after 3 s. It used to wait while it held its
admission, which is the only one for a large land, and its branch's lock. It now uploads the blob first, holding nothing. Refusing it at once and fetching in the background was not built: it only moves the wait into the client's retry.

An index cannot replace that read. It could prove existence and size, but the tip would then need the bucket, for every job instead of one write. Workspaces send the bytes of every changed file,
and `ArchiveTest.landThatSendsEvictedContentNeedsNoBucket` shows that such a land succeeds while the bucket is down. Reading the other writes found two faults, each of which now has a test:

| Fault | Fix |
|---|---|
| A draft, which is what `piton revert` creates, read the bucket while it held its admission | It reads first, as a land does |
| A superseded draft can land, but eviction keeps the content of open ones only. The tip then needed the bucket | Its land stores that content again |

A write now reads eight blobs at a time instead of one. That was not timed.
