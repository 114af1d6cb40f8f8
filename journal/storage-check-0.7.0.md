# Independent check of packs, the bucket and eviction

The tester wrote none of this code. No trial lost a land outside the bucket's stated window, returned wrong bytes or a false 404, or left stores
with different content. One bug was silent: an emptied bucket counted as a current backup.

## Method

Three stores of 512 MiB ran on a shared machine, at a load of 20 to 180. Four writers sent lands, lands of drafts, drafts on random old bases, tags, and
lands on branches from old changesets. Some files named an old blob by its id, and one in 500 had 5.5 MB. Each writer repeated a request until its outcome was certain,
and recorded the response in a model. Two readers asked random stores for files at random old changesets; only the model's bytes, a 503, a 429 or a lost connection passed.

After each series, a check read one file of every recorded changeset and draft. It compared whole archives on every store with the model, at main, each ref and sampled changesets and drafts.
It also compared sampled Git ids between stores and with earlier checks, and ran `piton verify --full`. After a disaster it covered only main.

In all: 13,327 lands, 6,243 drafts, 812 lands on branches, and 67,004 files read beside the faults. A kill was SIGKILL, sent when the step's files appeared or vanished, so it can miss a short step.

## Promises and trials

| Promise | Trial | Result |
|---|---|---|
| Existing data migrates while the cluster serves | 1,265 lands by 0.6.0, a rolling upgrade under load, then sealing | Holds |
| A kill at any step of sealing loses nothing | 8 kills, 4 of the leader: writing, indexed, linked, copies deleted, snapshot. One store was also wiped, and one got a disk from 7 seals earlier | Holds |
| A store recovers from a damaged pack | Flipped bits in a pack and in an index, a truncation, and a deletion of each | 5 of 5 |
| | One bit in a different frame on each store, found by the scrub | The witnesses repaired it; main stopped for about 17 s |
| A kill during eviction or archiving loses nothing | 7 kills, 2 on MinIO and 4 of the archiving leader: linked, confirming, dropped. Two stores were also wiped | Holds |
| No tip needs the bucket | The directory removed, or MinIO paused, and the leader restarted | 75 of 75 archives of main and branches. Lands went on at about half the rate or less; by the code, those that name an evicted blob wait |
| A wrong bucket gives a 503 | Every file flipped, truncated, then deleted | 343 × 503, and 1,374 right reads |
| A disaster loses at most 2 s | All stores killed under load, and their disks deleted | 9 lands of the last 0.19 s with a directory; 9 of 0.17 s with MinIO |
| A restore reaches any sequence | `--to-sequence` 150 back, with evicted packs; then 1,155 lands and an eviction | Holds, with `--history` |
| A backup holds sealed history | A backup by 0.6.0, updated 3 times across the upgrade and seals, then restored | Holds. The last update sent 2.0 of 92 MB |
| A redaction covers sealed content | One old blob after an eviction, by path and by id on each store | 6 × 410 |
| An import keeps Git's ids | 9,500 commits of Django, 18 tags and a branch, with kills of the leader, of the import, and of a store in a routine seal | 4 clones had the source's refs: sealed, evicted, restored from the bucket, and from a backup |

## Findings

1. **An emptied bucket was never noticed.** The leader went on appending segments, with a lag of 0, though no restore could use them. The next leader
   did the same, since the last segment's key claims an unbroken run. Now the leader checks the history's marker every 5 s, and begins a new run and a checkpoint without it.
   Both cases of `ArchiveTest.emptiedBucketGetsANewCheckpoint` failed before. On a cluster, a restore 11 s after the loss had every land.
2. **`--to-sequence` before an earlier restore** said only that the bucket lacks the log, although the previous history had it. The error now names the other histories.
   The command does not choose one, because that history's policy can be older.

## Limits that remain

- Nothing scrubs the bucket's log or checkpoints. The loss of only some objects shows in a restore, which refuses. `verify --full` passes with damaged evicted packs.
- When readers found damage in a pack on all three stores within seconds, none was intact or needed a snapshot, so no repair began and main stopped, as the
  [limits](../docs/guarantees.md#limits) say. A restore from the bucket succeeded. It lacked the 4 lands just before the kill that preceded the damage.
- By the code, a witness cannot repair an evicted range, since it needs that range's blobs. This was not run.
- `store compact` prints Jetty's state when a store dies during it.

Not tried: power loss, a full disk, AWS, a slow bucket that still responds, eviction by age, collection of uploads after a seal, and a deployment's `restore --bucket --config`.
