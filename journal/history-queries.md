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
