# One Git id for each changeset

`export` gave one changeset three ids: in a full export, with `--after 0`, and in the mirror recipe. A remote needs one, equal on every node and for ever, and
an existing clone should only change its URL. An id that was served can never be corrected, so the question was what it may depend on.

## What an id depends on

Only on the changeset, its parent's id, and one replicated record, the seal. `CommitDerivation` has the four rules.

| Input that was considered | Why it is left out |
|---|---|
| The archive, to check that a later import has the derived tree and parent | A backfill would change ids. The commit is instead built again without a trailer and hashed: if that gives its original id, it keeps it. That covers the mirror's commits after a restore |
| The names that an import recorded for `%%#` hashes | A tree's id would depend on history, and on which store derived a draft first. The remote substitutes such names |
| The imported parent's malformed trees, which `fast-import` keeps | A tree's id must depend on its content alone, or no id list can be cached by tree. Such a mirror differs from the remote |
| The original commit as a second parent of an import that follows a land | Existing clones could then always fast-forward, but no export can write that commit. Not built |

`GitPathRule` and `GitContentRule` validate lands too, and a new Git release may want them stricter. They now decide ids, so `GitMappingTest` pins a digest of
80,000 generated results.

## The anchor, and what "before any id is served" means

| Option | Verdict |
|---|---|
| Serve no id after an upgrade until the operator decides | Every upgrade would need a step, also without a mirror |
| Trust the operator to be first | A late anchor would change served ids |
| The first served id commits a seal, and an anchor is a seal with ids | Chosen. The order of an upgrade gives the window: the stores come first, and a 0.6.0 host asks for no id |

The anchor holds an id for every sequence of the mirror, not only its tip; otherwise `git_id` of an older land would name a commit that main does not descend from.
It is one blob, so one entry sets it atomically. Commit records have a generation byte, so an anchor restarts them without a deletion, and trees are not derived again.

A first version let `resolveGitCommit` resolve derived ids. An exporter of 0.6.0 takes its success for "this parent was imported", and a mirror's job would have
waited for the whole backfill. It still means that, and `Revision` asks the index second.

## Where the records live

| Option | Verdict |
|---|---|
| A database of its own | No effect on snapshots, but a replaced store would hash all history again, later from a bucket |
| A column family that exists from cluster version 7 | Chosen. It travels in snapshots and backups. The archive and the seal are in `default`, since a repair may drop a derived column |

Drafts were to be derived only on demand. A partial clone then asks another store for a draft's blob by SHA-1, and that store has never heard of it. So the
thread follows the drafts too, and absence is confirmed against both watermarks.

## The archive

Original objects are uploaded as blobs, so caches, verification and backups need no new kind. Every imported commit is archived, also one that the mapping
reproduces: "archived" then implies "complete with its ancestors", and a run needs no marker to resume. Each side commit records the sequence that first merged
it, which makes negotiation exact without a walk of the client's history.

The importer archives after it has landed, because only then can a store say which trees are derived. A fetch in that interval waits up to 2 s.

On pytest (7,979 first-parent commits of 18,233), a clone had the source's 116,219 objects and its tip id. The import took 29 s, against 23 s in 0.6.0 (one run each, load 30 to 50).
After an upgrade from 0.6.0, the backfill and the anchor took 24 s, and 220 later lands had equal ids in the mirror and the remote.

## Cost

On 300,000 files at 50 lands a second of 9 files each, with one store and a load average of 78: the thread took 2.4 ms of CPU for each land. A `show` right after the land, which
waits for the id, took 3.7 ms (p99 14.9), and the next one 1.2 ms (8.5). So a store derives about 400 such lands a second; above that, Git clients get refusals until it catches up.

Whether derivation slows saturated lands is not settled. `piton sim bench --sections lands --scale 0.1 --land-duration 15` ran alternately on the commits before and after it, without
AOT caches, on 32 cores that all nodes and the 256 writers shared. The commit after it also adds the fetch service.

| | Lands a second | p99, ms | Seconds that the CPUs waited for the hypervisor |
|---|---|---|---|
| Before | 6,220; 10,953; 5,484 | 162; 52; 184 | 167; 5; 228 |
| After | 8,762; 9,359; 9,530 | 57; 56; 52 | 20; 29; 25 |

Two baseline runs were disturbed. Against the other one, the rate is 13 to 20% lower, and some of that may be the longer waits. The derivation's lag at these rates was not recorded.

`show` must work from the caches in an outage, so it waits 3 s for the id, and then 0.25 s for as long as lookups fail.

## Open

- [A later entry](write-rate.md) settles the rate, and has stores compare their ids. `piton verify` checks the archive's blobs, but does not derive the column again.
- Two blobs with one SHA-1 are not detected. Git's own collision check should reject either in a pack; that was not tried.
- Derivation decompresses each blob twice, since the store's read verifies it and drops the result: about a quarter of its time.
