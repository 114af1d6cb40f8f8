# What a scan and a search by name cost

**Problem.** At 300,000 files, a pattern that the index cannot narrow took [0.69 to 0.73 ×](side-by-side-benchmarks.md#search) `git grep`, against a target of 0.5.

## The scan's profile

Shares of the region cache's CPU samples, for `[A-Z][0-9]{6}[a-z]{3}`, from one profile each.

| | Before | After |
|---|---|---|
| zstd | 31% | 43% |
| SHA-256 | 16% | 20% |
| The pattern | 22% | 10% |
| Reading the objects | 6% | 7% |
| The request's own thread, mostly walking trees | 6% | 7% |
| The test for a binary file | 3% | Not among the first 28 frames |

The guess was that binary files or reads dominate. They do not: the index already skips large binaries. The wall time was mostly the limit of two threads.

## Changes

1. **Runs of a class.** Many patterns without a literal require N characters of one class, as `[0-9a-f]{40}` does. `RequiredRun` tests two adjacent bytes in every N − 1,
   and only lines with a run go through the automaton. If those exceed a quarter of the text, the file takes the four lanes as before. Against SHA-256, which is constant, the pattern's cost fell from 1.45 to 0.49.
2. **The test for a NUL** uses the JDK's vectorized `indexOf`.
3. **Three quarters of the cores** scan, instead of half. A 2-core cache still has one thread. All 4 cores were tried only on a loaded machine, and leave none to a request that arrives while the node is not yet busy.

CPU of the scan threads on Flink, in ms, with 2 threads. Each cell has two alternating runs' medians of 3 scans. At a load average of 150, differences of 15% are noise, as the last column shows: change 1 does not apply there.

| | `[A-Z][0-9]{6}[a-z]{3}` | `[0-9a-f]{64}` | A common run, `[a-z]{4}…` | No run |
|---|---|---|---|---|
| Before | 545, 591 | 573, 512 | 541, 444 | 533, 469 |
| With 2 | 466, 466 | 504, 450 | 517, 450 | 481, 505 |
| With 2 and 1 | 434, 495 | 342, 423 | 462, 552 | 519, 470 |

So on real code change 1 shows only for a long run, and its gain for the benchmark's pattern is that of the generated text.

All three, with `piton sim bench --sections search --samples 10 --duration 3` on a new seed. Three runs of each version at once, each on 5 cores of an idle 32-core machine, without an AOT cache.

| 300,000 files | Before | After |
|---|---|---|
| The scan, s | 4.07, 4.01, 4.18 | 2.28, 2.05, 2.09 |
| Against `git grep` | 0.52, 0.51, 0.58 | 0.31, 0.27, 0.28 |
| The region's CPU, s | 9.8, 8.6, 10.1 | 7.8, 6.6, 7.3 |
| Cores in use | 2.4, 2.2, 2.4 | 3.4, 3.2, 3.5 |
| A fetch's median beside 4 scans, against alone | 1.60, 1.59, 1.43 | 1.33, 2.26, 1.31 |
| Fetches a second beside 4 scans, against alone | 0.51, 0.60, 0.72 | 0.75, 0.34, 0.66 |

Changes 1 and 2 account for the 26% less CPU, and change 3 for the 1.4 times as many cores; it was not timed alone. The old code was faster here than in the run that gave 0.7, for no known reason.
**Scans still slow a saturating load of fetches,** in both versions, and the worst run is one of the new. Windows of 3 s cannot tell whether the third thread costs anything. If longer ones show that, half of the cores should give about 0.4 ×.

**What stands in the way.** zstd and SHA-256 are 63% of what is left. The hash stays, since damage that passed the cache's CRC would hide a match.

## A file by name in a small repository

Flink has 28,000 files, and the target is 0.2 × `git ls-tree -r | grep`. Medians in ms of alternating commands, with the whole cluster on 4 saturated cores and an AOT cache.

| | `ls --glob '**/NAME'` | `piton cat` | Git | Ratio |
|---|---|---|---|---|
| Searches 1 to 20 | 64 | 40 | 77 | 0.83 |
| 21 to 60 | 41 | 27 | 77 | 0.54 |
| After 660 | 24 | 16 | 80 | 0.30 |

In profiles of 100 early searches without an AOT cache, walking the trees and the index lookup are 13% of the region's samples, compiler threads aside: about 1.7 ms a search. The rest is flat, in HTTP, TLS and thread wake-ups, and shrinks as the JIT compiles it.
The command makes two requests in turn: the linearizable read of main, as `cat` does, and the search. `cat` alone takes 0.2 × Git at best, so no faster search reaches the target here. Nothing was changed.
Letting the region resolve main would save one request from the host, and a host's warm-up could include a forwarded search. Neither was tried.
