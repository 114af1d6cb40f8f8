# The draft index

## Problem

Any token that could create a draft could land it, and nothing listed drafts, so no review or merge queue could be enforced. The
index had to answer a page by subject, path or state in 50 ms with a million drafts, keep the land rate within 10%, and include the
drafts of the first release.

## Layout

| Option | Cost | Result |
|---|---|---|
| One key for each state, term and draft | A land moves every path key, and `open` becomes mostly tombstones, which a scan must step over | Not built |
| Postings without state, filtered by reading each row | A busy directory with few open drafts reads every row | Not built |
| Immutable postings, and one state byte per draft in blocks of 512, intersected newest first | A change of state writes four records and deletes none | Chosen |

The worst case for the state blocks is a state that no draft has: 1,954 point reads, 13 ms at the store. Wrong guess: that the
division in the byte loop dominated. Hoisting it left the p50 at 24 ms against 25 ms. Halving the step budget to 30,000 cut the
three-condition query from 40 ms (p99 52) to 29 ms (p99 38), and its pages from 86 drafts to 57. The p99 of plain pages is not always
under 50 ms: it was 53 and 80 ms for the first query after a start, at load averages of 24 and 56.

## Event ids

A counter is the obvious id, but a migration cannot reconstruct how old lands and old drafts interleaved: a land has no log index in
the database. Replicas that migrated at different log positions would order the events differently, and a watcher that failed over
would skip some. A log entry that builds the index would agree, but would stop lands for the whole build. Ids therefore derive from the
log index, and an old land sits directly after its draft, also when it is replayed. New lands of drafts need their own entry type to
be told apart.

Checked with real processes: three stores of the first release were upgraded one at a time, the leader last, with drafts created and
landed between the steps. All three gave the same 27 events, and `verify` found nothing. Migrating a million drafts and 900,000 lands
took 146 s, on one thread.

## Races

- An abandon and a land can both pass their checks on the leader. The state machine refuses a batch that lands an abandoned draft,
  and the batch's other lands are repeated.
- A rebase created its drafts one by one, so a conflict in the upper draft would have superseded the lower one and started its CI.
  Drafts are now staged, and one entry lists them all. That costs a rebase one more commit.
- At first a rebase superseded only its source, so a retried rebase left two open drafts of one change, and a queue could land the
  leftover after a revert. It now supersedes the change's open draft.
- One event wakes every watcher, so charging memory after the read is too late for a 1 MiB message. A waiting read is limited to about 8 KiB,
  and more needs a bulk read that is charged first. With 500 stalled watchers of distinct paths and eight such drafts, a default host
  answered 100 of 100 reads of main, the slowest in 19 ms.

## Abandoning a draft that was rebased

An abandonment first affected one draft. A queue rebases a draft at once, so the author got a 200 and the change could still land. The documented
remedy, to abandon the open draft, was a 403: that draft has the queue's subject.

| Option | Outcome |
|---|---|
| Refuse a superseded draft | Truthful, but an author still cannot withdraw a change |
| Let the author abandon the queue's draft | Races with the next rebase, and the superseded drafts between them can still land |
| Abandon every later draft of the change | Any subject could rebase a draft, and then abandon its author's newer ones |
| **The same, only for the subject that started the change** | Chosen. The state machine selects the drafts, so a rebase in flight is included. No format changes |

## A draft that is created twice

The SDK, each cache and a forwarding store repeat a write whose answer is lost. A draft's id covers its time, so each repetition
listed another change, and a queue checked both.

| Option | Outcome |
|---|---|
| Return an open draft with the same content | Needs no key, but two intended copies become one, and a retry after a fast rebase still makes two |
| The caller chooses the time, so that the id repeats | No new record, but a draft's time would come from any client's clock instead of the majority's |
| Stage, then publish by id, as a rebase does | A second round trip and commit for every draft |
| **A key from the first party that may retry, stored in the draft** | Chosen. One point read and one record for each draft |

The key travels as a header and is stored as an extension, both of which the first release ignores. The index derives its record
from the draft alone, so a store that migrates later lists the same drafts, and the log needs no new entry type. The state machine
decides, since the first attempt may still be in flight when the second is checked.

The stored key also covers the change, so `piton commit` can use its workspace's generation as the key and needs no record of a
pending commit. An abandoned draft must then give its key up, or the same commit could never be made again.

## The queue through failovers

On an import of pytest, 20 agents with draft tokens each sent 6 changes through the example queue, with `true` as its check, while the leader was
killed twice. All 120 landed once, in 20 s by default and 19 s with local reads, at a load average of about 100. All 120 direct lands were refused in each run.
The incremental mirror's tree equaled a checkout at each new changeset, and a full export at all 8,099.

## Land rate

`DraftBenchmark`, 128 writers against the leader of three empty stores, alternately, on a shared 32-core machine. Each cell is the rate
per second and the load average. The new build also has the other changes since the first release. The noise exceeds the 10% target, so
these runs show no loss but do not prove that bound.

| Build | 100,000 changes | 50,000 drafts, each created and landed |
|---|---|---|
| First release | 3,018 (61), 2,509 (67), 2,768 (70) | 1,065 (78), 854 (89), 1,052 (58) |
| With the index | 3,056 (78), 3,533 (76), 4,120 (44) | 968 (59), 1,109 (54), 990 (34) |

A million drafts first looked like a loss: 3,326 a second while one store grew, against 1,796 and 2,023 after its migration. The load
differed between those runs, and on an idle machine the loss is small. The control has as long a main, so that the size of the tree is not
charged to the drafts. One store each, on tmpfs, in the order of the runs:

| Per second | A million direct lands, and 33,000 drafts | A million drafts |
|---|---|---|
| 100,000 changes | 14,799, 14,320, 13,194 | 14,029, 13,794, 13,920 |
| 50,000 drafts, each created and landed | 5,848, 5,975, 5,585 | 5,500, 5,266, 5,380 |

The medians differ by 3% and 8%, and the worst pair by 12%. Each run adds 75,000 drafts to its store, warm-up included. While the store grew
from 400,000 drafts to a million, each 100,000 ran at 5,494 to 5,999 a second, with no decline. No code changed for this.

The same comparison with three stores each on one disk was stopped after 12 minutes, before both had been filled, and gave no figure.

## Pages with many paths

The p99 above 50 ms came from the load too: idle, the worst p99 of 14 queries is 39 ms. One adverse query did find a fault. Every path
read 64 postings ahead, so 400 busy paths used up the step budget before the first draft, and each page had one draft. The paths now
share 2,048 postings of read-ahead, and that page has 100 drafts in 13 ms.

## A queue on a real repository

pytest's history (7,979 changesets), three stores and two hosts, at a load average of 170. Twenty agents, each with a draft token for one of
four directories, made three commits each with the CLI and waited for `examples/merge_queue.py`. The leader was killed three times.
All 60 direct lands were refused. All 60 changes landed once, under the queue's subject, in 244 s, with 78 superseded drafts and none left open.
`verify` found nothing.

## Latency by query

`DraftBenchmark` with a million drafts, one store on tmpfs and an idle 32-core machine.
Each row below is 200 consecutive pages over HTTP, through a host and two caches, after 200 others.

| Query | Drafts a page | p50 | p99 |
|---|---|---|---|
| `state=open` | 96 | 14 ms | 31 ms |
| `state=landed` | 100 | 9 ms | 17 ms |
| `state=abandoned`, which no draft has | 0 | 17 ms | 31 ms |
| The busiest subject, open | 82 | 24 ms | 39 ms |
| The busiest directory, open | 91 | 20 ms | 37 ms |
| The busiest directory, landed | 100 | 9 ms | 16 ms |
| The busiest directory, and a subject that has only the oldest 200 drafts, landed | 20 | 5 ms | 15 ms |
| A rare directory and a rare subject, landed | 77 | 18 ms | 29 ms |
| Two directories and a subject, open | Under 1 | 18 ms | 31 ms |
| 400 directories, landed | 100 | 13 ms | 21 ms |
| 400 directories, open | 11 | 19 ms | 33 ms |

The slowest page took 47 ms. The first request of a new client, to caches that had just started without an AOT cache, took 0.6 s.
Of the million drafts, about 1,100 were open and the rest landed. A store that migrates a million drafts starts after 2.5 minutes.

## Whole commands

At version 0.2.0. Medians in ms of whole commands through a warm host with three stores, with the worst run in parentheses. Git has one branch for each draft in a
local bare repository with packed refs. They alternated 21 times on a shared 32-core machine, at a load average of 68 to 87.

| Command; Git's | pytest, 731 files, 100 open drafts | Git | Generated, 89,584 files, 10,000 open drafts | Git |
|---|---|---|---|---|
| `drafts -n 100`; `for-each-ref --sort=-committerdate --count=100` | 15 (23) | 5 (6) | 15 (51) | 77 (106) |
| `drafts`; the same without `--count` | 15 (21) | 5 (5) | 320 (417) | 100 (128) |
| `drafts --paths`; `diff --name-only main...BRANCH` | 9 (20) | 5 (6) | 8 (32) | 5 (6) |
| `abandon`; `push :BRANCH` | 16 (21) | 23 (26) | 13 (41) | 45 (59) |
