# Tags and release branches

Git clients and release engineers need names, and main had to stay the one linear sequence with its speed.

## What a changeset of a branch is

| Option | Verdict |
|---|---|
| A sequence, a path index and a sequencer for each branch | Every `sequence` in the protocol, the caches, blame and the feed would need a second coordinate. Rejected on paper |
| A stack of drafts that a name points to | Nearly free, but a draft has a state, can be abandoned, and lands on main with everything above it |
| No sequence, like a draft, with its position in the extensions | Chosen. Trees, blobs, the collector, `verify`, backups and Git ids handle it as a staged draft. The format of changesets is unchanged |

The price is that a log, a merge and the conflict rule read the branch's headers instead of an index, hence a limit. It was 1,000, which left out 21 of Django's tags, up to 1,362 commits from main. It is 5,000: a read charges 8 KiB a header, and 10,000 would exceed a default host's 64 MiB.
A stack is read with one round trip for each draft, which for 1,000 changesets at 80 ms would be 80 s. So each changeset records its
ancestors at distances 1, 2, 4 and so on, at most 640 bytes: 10 round trips read a whole branch, and 10 local reads decide ancestry. A service
that lists a branch would take 2 round trips, but not work from a cache in an outage.

`isDraft()` used to mean "has no sequence". Each of its 40 uses was one of two questions, so `isOnMain()` now asks the other.

## A draft for a branch

A new branch's tip is a changeset of main, so a draft's base cannot say where it should land. The draft records its branch, and children and
rewrites inherit it. A queue that rebases every open draft onto main would otherwise land a backport there or, worse, find it empty and close
it. The rebase therefore checks its target before it merges. A draft without a branch may land on one, but only once: both entries check that when
they are applied, since the two lands take different paths through the leader.

## Fresh reads

A branch could ride on the read of main, but every job would pay for it. Instead each cache keeps all refs and asks upstream for those above
its version, in batches that no reader joins late. An unchanged table costs an empty response, so a clone lists 20,000 tags without moving them between tiers.
No name is ever deleted, which is what makes that difference complete and a cached tag safe.

## Import

Many real tags are off main's first-parent line, on maintenance branches. Their commits become changesets that name no branch, so equal commits give equal
changesets, and tags and branches share them without any state. One commit can then have a changeset off main and be merged into main, or later be imported onto it.
The first would have broken `git fetch --unshallow`, because the negotiation needs the sequence that merged a shallow commit; such a commit carries both. In the second
case main's changeset takes precedence in the stores. A cache that had served the commit earlier still resolved `git:COMMIT` to the other; it now asks upstream for such a commit, and so fails in an outage.

Django has 528 tags, and 18,071 commits that only they reach. With three requests for each commit, its first two branches took about 30 commits a second on 3 stores.
With batched and concurrent lookups, all refs took 2 minutes on one store, at a load average of 80 to 110; main took 100 s. With the limit of 5,000, a clone has all 528 tags and the source's 571,929 objects.

## Negotiation

One common commit of main used to end a negotiation. A client that wants a branch may name its commit of that branch later, so then the server
never sends `ready`. It acknowledges a branch's commit, which hides the fork from it, and so adds the fork by itself.
