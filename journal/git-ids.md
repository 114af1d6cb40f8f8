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

A later comparison used one build with and without the deriving threads: three stores, 50 lands a second for 20 s, alternately, at load averages of 110 to 230. The p50 was 20.0, 26.7, 19.3, 12.6 and 19.2 ms with them,
and 20.5, 10.8, 15.2, 17.1 and 7.7 without; no run with them ended with a lag. That neither shows nor excludes a cost, and needs an idle machine. An attempt on one gave nothing, because an import waits for derivation and so never ended in the build without it.

`show` must work from the caches in an outage, so it waits 3 s for the id, and then 0.25 s for as long as lookups fail.

## Imports

Django's ids took twice as long as its lands. The guess was the reads of trees; the profile had more than half of the thread in blobs, each decompressed twice.

| Change | Reason |
|---|---|
| A store returns a blob's content, or a tree, from the read that verifies it | It decompressed and dropped the result, and hashed a tree twice |
| The blobs of imported commits are hashed on the pool, and their trees in groups of 32 commits | A tree's id depends on its content alone. Each group starts from the last recorded root, so it repeats only the directories that earlier groups change |
| A derivation keeps its last 8,192 entries | The base of a tree is usually the tree that it has just finished |

| Django, one run each | CPU of the serial thread | Of all derivation threads | Lag |
|---|---|---|---|
| Before, at a load average of 140 to 200 | 56 s | At least 56 s | Not recorded; 50 s at the end of an earlier run |
| After, at 70 to 140, with 21 more tags | 1.8 s | 37 s | At most 1,024 commits, or two batches, at 900 commits a second |

The changes were not timed apart. The rest of that import's 174 s, after main's 36 s, was the archive and the tags.

## Drafts and pushes

Above 2,500 drafts a second a push was refused, since it had to prove that no draft has its commits. It does not need that: a derived commit has a trailer, which names
its changeset, and an imported one is in the archive. A push now waits for the drafts only if it finds no base without them. Drafts also have their own thread, and use the pool. Their new rate was not measured.

Nor was the lag of five saturated stores of 8 cores reproduced. One unverified cause: 4,000 writers touch 96,000 entries, and the editor of a 1 GiB heap starts again at 84,000.

## Size

The id lists were most of the column: 20 bytes for each entry of each version of a directory, which no compression finds under random keys.

| Option | Verdict |
|---|---|
| Each list as a difference from a full one | By calculation about the square root of 2n ids for n entries, still more than the tree takes in a pack |
| Chains of differences | Two threads that derive a change and its revert could write a cycle |
| No lists | A cold clone of the tip would need one read for each file |
| Sealing deletes a tree's list, and a request rebuilds it without a write | Chosen. The versions in one request share their entries' lookups |

With Django's tags the column fell from 200 to 76 MB, and the database from 558 to 428 MB: 1.46 times Git's pack of 294 MB. Main alone was not measured again. A cold full clone took 104 s of the
store's CPU against 98 s, in single runs. What remains is the two-way map; keys of 20 bytes and values without their own id might save a fifth of it.

## Open

- [A later entry](write-rate.md) settles the rate, and has stores compare their ids. `piton verify` checks the archive's blobs, but does not derive the column again.
- Two blobs with one SHA-1 are not detected. Git's own collision check should reject either in a pack; that was not tried.
