# History queries on a cold cache

**Problem.** Queries run on a host, where any read may be a round trip. A recursive tree comparison
makes one per tree: thousands for a directory of 150,000 files.

**Trees.** `TreeScanner` keeps the unexpanded rest of the answer as an ordered frontier, and fetches
one level of as many spans as should fill the page, judged by the subtree totals. A one-sided subtree
that fits is one walk. A page of 5,000 among 150,000 siblings takes at most 6 fetches (tested). Two
options were rejected on paper. Rerunning `TreeDiff` over a source that records misses reports false
differences for each missing tree, and descends into them. Opening the shards of both sides at once
reads a whole directory when one new name pushes it down a level; only the larger side is opened.

**Grep.** RE2/J is far slower than a substring search, so it sees only candidate lines. The first
prefilter knew only literals, and `[0-9]{5}` was the one query slower than Git: 167 ms against 73.
Shift-And over byte classes brought it to 28 ms against 75 (a later run, under less load), and
replaced lowercasing for `(?i)`. The analyzer also estimates the size of the program first, so that
nested repetitions are refused before they are compiled.

**Watch.** With a loop of `awaitTip` and `readHistory` per watcher, each tip would wake every watcher
and send an index query upstream for each. One dispatcher per node reads a changeset once, and finds
its watchers by path. With 5,000 watchers of distinct paths on one host, 100 lands caused 300 upstream
requests, the lands included; an event followed its acknowledgement by 1.6 ms (p50) and 11.5 ms (p99)
on loopback.

**Against Git 2.56** (`scripts/compare-with-git`), on Apache Maven (13,316 commits), through a warm
host with the SDK. Git's times include starting its process. The 32-core machine was shared (load 43
to 50), which inflates both sides, and Git's threaded grep probably more. Min, median and max of 11
alternating runs, in ms:

| Query | Piton | Git |
|---|---|---|
| `log` of a directory, 100 changesets | 14, 15, 17 | 31, 46, 61 |
| `diff` across 1,000 changesets, 3,218 files | 32, 49, 60 | 36, 45, 54 |
| `grep TODO` in 475 files | 23, 24, 33 | 63, 79, 99 |
| `grep '(?i)deprecated'` | 25, 31, 56 | 70, 89, 129 |
| `grep '[0-9]{5}'` | 26, 28, 36 | 60, 75, 87 |
| `grep return`, 2,618 matches | 26, 32, 41 | 69, 87, 110 |

## Cold diffs

A diff of one file at depth 2,048 made 2,052 upstream requests, since each level names the next. Two options were rejected on
paper. A fetch that compares two roots upstream is exact, but a page limit would become part of the walk that client, cache and
store must all expand alike. Walking small subtrees whole does nothing for a deep chain above a large directory.

The file lists of the changesets between the revisions already name the paths, so `ChangedPathHints` turns them into one walk
of each root. A hint costs up to 1,024 headers, which a warm diff should not pay, and needs the history index, which a cut-off
region lacks. It is therefore taken only after fetches have cost 30 ms, and the fetches between hints double. A recursive
listing of more than a page below a deep chain, and the scans of a rebase, still take a round trip per level.

Three cold diffs each, through a host on loopback; shared machine, load 140:

| Depth | Before | After |
|---|---|---|
| 15 | 19 requests; 403 to 1,224 ms | 9 requests; 185 to 404 ms |
| 2,048 | 2,052 requests; 6.4 to 12.5 s | 10 to 12 requests; 0.65 to 1.9 s |

## Warm queries

A warm diff verified and parsed each tree again although the cache holds the parsed form, and allocated a part for every pair
of equal members. Removing both took the host's CPU time for 7,517 paths from 74 to 81 ms down to 55 ms (means of 40 to 100
requests, shared machine). They were not measured apart, and the builds also differ in other changes to the cache.

`piton sim bench --sections queries,watch --samples 20`, scale 1, two runs on an idle 32-core machine, Git 2.39.5; p50 of whole
processes in ms:

| Query | Piton | Git |
|---|---|---|
| `log`, 100 changesets | 21.5, 24.3 | 21.2, 31.5 |
| `diff`, 7,517 paths | 53.5, 79.1 | 96.7, 147 |
| `grep return` in 498 files, 4,516 matches | 51.6, 58.1 | 42.3, 44.2 |
| `grep '[0-9]{4}[a-z]'`, 55 matches | 29.0, 32.9 | 34.9, 39.1 |
| `status`, 5,000 files | 36.1, 35.1 | 26.6, 28.9 |

A search with thousands of matches is slower than Git's. RE2/J was the suspect, so a pattern without metacharacters now
uses a substring search. Measured alone on 4,516 matching lines, that saves only about 2 ms (1.5 to 2.3 ms against 0.1), so the
guess was mostly wrong and the miss remains. The table precedes that change; the rest of the time was not profiled.

With an 80 ms round trip, an event reached its 50 watchers 50 ms (p50; at most 62 ms) after the acknowledgement. Over 20 lands
the stores served 25 requests with 5,000 watchers, their connection included, and 24 without. The benchmark's first version
hung at watcher 2,049, on the SDK's limit of connections per node.

At `--scale 10` with small contents (298,635 files, 100,000 commits) there is one run, on the shared machine at a load of 80 to
180, so only the ratios mean much. An attempt on the idle machine exceeded its timeout of 270 s. Piton against Git, p50 in ms:
`log` 62 and 706, `diff` 347 and 800, literal `grep` (95 matches) 35 and 129, `status` 37 and 31. Events took 64 ms (at most 102).

## Summary at version 0.1.0

p50 of whole processes in ms, Piton against Git on a local clone. Scale 1 has two runs on the idle machine. Scale 10 has files of about 100
bytes and one run on an overloaded machine. Both are at commit `2861e4e`.

| Query | Scale 1 | Scale 10 |
|---|---|---|
| `log` of a path | 22 against 21; 24 against 32 | 62 against 706 |
| `diff` across 1,000 changesets | 54 against 97; 79 against 147 | 347 against 800 |
| `grep` in 500 files, under 100 matches | 29 against 35; 33 against 39 | 34 against 99 |
| `grep` with 4,516 matches | 52 against 42; 58 against 44 | |
| `status` in 5,000 files | 36 against 27; 35 against 29 | 37 against 31 |
| From a land's acknowledgement to a watcher 80 ms away | 50; 50 | 64 |
