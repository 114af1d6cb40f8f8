# What each read-path change gains by itself

## Problem

The entries on [the host's tail](host-tail.md), [its miss path](host-miss-path.md), [the tip bundle](tip-bundle.md) and
[a region cache's fetch](fetch-path-cpu.md) credit about twenty changes. Most were timed once, several in groups, and all on a machine
at a load average of 40 to 360. Some of those gains could be noise.

## Method

Each variant is commit `404ceb2` without one change. A system property restores the earlier code path, or the launcher omits the
JVM options; the id comparison is a second build with `6cc7594` reverted. Commit `a0eaae0` runs against a cluster of its own. All have AOT caches.

The machine is an otherwise idle virtual one with 32 AMD EPYC cores and ext4. All variants run at the same time on the same jobs, each on
its own cores, in new processes. The assignment of variants to cores rotates between rounds. They share the file system, the
memory bandwidth and the last-level cache, so absolute times are higher than those of one variant alone.

The repository and the jobs are from `piton sim generate --seed 50821 --commits 300 --hosts 30`, with the `peak` workload.

Cells are a median and its range over all rounds. *Ratio* divides each run by the mean of the unchanged copies in the same round, which
removes the drift between rounds. *Outside* says whether the median without the change lies outside the range with it, and then in how
many rounds every run without it was worse than every unchanged copy.

## A one-core host

A host cache with 22 MiB, the daemon and `piton sim replay` share one core, and reads are `piton` processes. One region cache serves
all hosts, 80 ms from the central cache and one store, and 38 merges land a second. There are 5 rounds of 24 hosts, four of them unchanged.
A round starts at the peak load with new JVMs; the first 40 s are the *cold start*, and the other figures are from the next 60 s.
That period has 307 jobs, of which 179 are checkouts of up to 500 files, so a run's p99 is its second slowest.

*Host* and *daemon* are CPU seconds without the compilers; *total* is both with them.

| Change | Metric | With | Without | Ratio | Outside |
|---|---|---|---|---|---|
| **All, against `a0eaae0`** | Total | 11.3 (10.6 to 12.1) | 15.2 (14.0 to 16.9) | 1.35 (1.26 to 1.45) | Yes; 5 |
| | Host | 2.64 (2.50 to 3.02) | 3.95 (3.79 to 4.99) | 1.50 (1.47 to 1.68) | Yes; 5 |
| | Daemon | 7.7 (7.1 to 8.6) | 7.6 (6.7 to 8.1) | 0.97 (0.92 to 1.03) | **No**; 0 |
| | Upstream requests | 537 (529 to 574) | 1,096 (1,079 to 1,139) | 2.03 (1.94 to 2.06) | Yes; 5 |
| | Checkout p50, ms | 129 (113 to 161) | 155 (130 to 184) | 1.18 (1.10 to 1.47) | No; 5 |
| | Checkout p99, ms | 372 (241 to 538) | 560 (461 to 751) | 1.54 (1.15 to 2.16) | Yes; 5 |
| C2 node limit | Total | 11.3 (10.6 to 12.1) | 17.8 (16.9 to 20.9) | 1.57 (1.48 to 1.80) | Yes; 5 |
| Compile thresholds at a tenth | Total | The same | 13.2 (12.7 to 14.1) | 1.17 (1.16 to 1.18) | Yes; 5 |
| | Cold start p90, s | 5.9 (4.5 to 14.0) | 3.2 (2.2 to 8.8) | 0.57 (0.40 to 0.87) | **Yes, a loss**; 0 |
| Both of these | Total | 11.3 (10.6 to 12.1) | 13.3 (12.7 to 14.0) | 1.17 (1.13 to 1.24) | Yes; 5 |
| Tip bundle | Upstream requests | 537 (529 to 574) | 830 (808 to 851) | 1.51 (1.48 to 1.56) | Yes; 5 |
| | Host | 2.64 (2.50 to 3.02) | 3.15 (2.98 to 3.88) | 1.19 (1.18 to 1.34) | Yes; 5 |
| | Checkout p50, ms | 129 (113 to 161) | 137 (117 to 165) | 1.05 (1.03 to 1.09) | No; 4 |
| CLOCK eviction | Upstream requests | 537 (529 to 574) | 700 (681 to 717) | 1.28 (1.24 to 1.31) | Yes; 5 |
| | Host | 2.64 (2.50 to 3.02) | 2.99 (2.89 to 3.53) | 1.14 (1.11 to 1.19) | No; 5 |
| Hints of what changed | Upstream requests | 537 (529 to 574) | 678 (669 to 724) | 1.25 (1.20 to 1.36) | Yes; 5 |
| | Host | 2.64 (2.50 to 3.02) | 2.69 (2.60 to 3.12) | 1.03 (0.98 to 1.05) | No; 4 |
| A sample per path | Upstream requests | 537 (529 to 574) | 623 (599 to 636) | 1.13 (1.12 to 1.17) | Yes; 5 |
| A scan that resumes at its misses | Host | 2.64 (2.50 to 3.02) | 2.71 (2.63 to 2.91) | 1.02 (0.98 to 1.07) | **No**; 3 |
| Ids with explicit `equals` | Total | 11.3 (10.6 to 12.1) | 12.1 (11.3 to 12.9) | 1.07 (1.05 to 1.11) | No; 5 |
| No admission sweep while idle | That thread's CPU, ms | 0 | 152 (146 to 164) | | Yes; 5 |
| Cached certificate expiry | CPU ms a scrape | 8.9 (7.4 to 9.9) | 18.0 (16.9 to 19.4) | 2.03 (1.98 to 2.10) | Yes; 5 |
| The same, and a scrape every 10 s instead of 1 s | Host | 2.64 (2.50 to 3.02) | 3.61 (3.48 to 3.81) | 1.37 (1.29 to 1.39) | Yes; 5 |
| Top-directory mark | The daemon's system time, s | 4.0 (3.4 to 5.0) | 5.1 (4.3 to 6.4) | 1.25 (1.15 to 1.33) | Yes; 5 |
| Checkout queue | Checkout p99, ms | 372 (241 to 538) | 394 (326 to 1,110) | 1.07 (0.92 to 2.13) | **No**; 4 |
| | Cold start p90, s | 5.9 (4.5 to 14.0) | 5.5 (4.8 to 11.7) | 0.99 (0.80 to 1.15) | **No**; 0 |
| The host's young generation | Longest pause, ms | 19 (14 to 37) | 28 (22 to 41) | 1.48 (1.14 to 2.02) | No; 4 |
| The daemon's young generation | Daemon | 7.7 (7.1 to 8.6) | 7.7 (7.5 to 8.4) | 1.02 (0.99 to 1.05) | **No**; 2 |

The checker found no violation in either cluster. Of about 61,000 reads, 27 failed: 24 in the first round, when the shared caches were new
too, on changed and unchanged hosts alike. Their messages were not kept; in a rehearsal such a failure was an admission timeout in the cold start.

## A region cache

A region cache and its client share two cores. Sixteen threads on four connections each read the recent tip, read main and fetch a
checkout of 285 files on average, over TLS. There are 3 rounds of 13 nodes, three of them unchanged. *First* is the node's CPU ms per checkout in
its first 3,000, with the compilers. *Warm* is that of 10,000 more after 18,000, without them.

| Change | Metric | With | Without | Ratio | Outside |
|---|---|---|---|---|---|
| **All, against `a0eaae0`** | Warm | 1.50 (1.42 to 1.57) | 1.78 (1.68 to 1.86) | 1.17 (1.15 to 1.23) | Yes; 3 |
| | First | 4.8 (4.5 to 5.0) | 7.2 (6.8 to 7.3) | 1.45 (1.44 to 1.53) | Yes; 3 |
| Several TLS records per system call | Warm | 1.50 (1.42 to 1.57) | 1.73 (1.64 to 1.74) | 1.14 (1.11 to 1.15) | Yes; 3 |
| `SubtreeCache` | Warm | The same | 1.72 (1.59 to 1.74) | 1.12 (1.11 to 1.14) | Yes; 3 |
| No reserved threads | Warm | The same | 1.59 (1.50 to 1.66) | 1.06 (1.04 to 1.07) | Yes; 3 |
| 64 KiB frames | Warm | The same | 1.64 (1.48 to 1.65) | 1.06 (1.03 to 1.10) | Yes; 3 |
| Writes of 65,024 bytes | Warm | The same | 1.60 (1.49 to 1.62) | 1.04 (1.04 to 1.06) | Yes; 3 |
| Huge pages | Warm | The same | 1.57 (1.50 to 1.58) | 1.04 (1.02 to 1.04) | No; 3 |
| Ids with explicit `equals` | Warm | The same | 1.54 (1.46 to 1.56) | 1.02 (1.00 to 1.02) | **No**; 2 |
| Pooled response buffers | Warm | The same | 1.49 (1.41 to 1.58) | 0.99 (0.98 to 1.02) | **No**; 1 |
| Less inlining | Warm | The same | 1.44 (1.41 to 1.47) | 0.95 (0.94 to 1.00) | No, a loss; 0 |
| | First | 4.8 (4.5 to 5.0) | 5.5 (5.5 to 6.0) | 1.17 (1.16 to 1.21) | Yes; 3 |
| | Compilers, s | 8.4 (8.0 to 8.7) | 16.3 (14.8 to 16.8) | 1.96 (1.78 to 1.98) | Yes; 3 |

A timeout ended a fourth round, and with it the comparison of the variants' checksums and error counts. They agreed, with no error, in a rehearsal on
a shared machine that had every switch but that of the ids.

## A JVM's first command

One checkout with `PITON_DAEMON=off` on one core, in 7 rounds. All wrote the same files.

| Change | Metric, ms | With | Without | Ratio | Outside |
|---|---|---|---|---|---|
| **All, against `a0eaae0`** | Wall | 1,365 (1,144 to 1,447) | 2,434 (2,190 to 2,655) | 1.80 (1.63 to 1.95) | Yes; 7 |
| Clients closed before exit | Wall | The same | 1,675 (1,523 to 1,724) | 1.18 (1.09 to 1.46) | Yes; 7 |
| C2 node limit | CPU | 1,324 (1,113 to 1,399) | 1,655 (1,344 to 1,828) | 1.34 (0.98 to 1.45) | Yes; 6 |
| No MBean server | CPU | The same | 1,539 (1,286 to 1,694) | 1.21 (0.94 to 1.28) | Yes; 6 |
| No trust store | CPU | The same | 1,507 (1,300 to 1,707) | 1.20 (0.95 to 1.31) | Yes; 6 |
| No search for Groovy | CPU | The same | 1,393 (1,107 to 1,444) | 1.01 (0.90 to 1.16) | **No**; 5 |

The AOT cache was trained with every change on, so it may lack the classes of the restored paths. That overstates the rows of the MBean
server and the trust store; [the earlier series](interfaces.md#the-first-command) has them too, and six alternating pairs for a host's G1 region size.

## Wrong guesses

- **The checkout queue does not prevent a cold start's collapse**, which is what it was built for. With or without it, a tenth of a fresh
  host's checkouts take over 5 s. It may bound the later tail: the two worst p99s without it were 763 and 1,110 ms, against 538 in twice as many runs.
- **Lower thresholds have a cost.** They save 39% of a warm host cache's CPU time, but a fresh host at the peak load compiles more in its first
  seconds, and its p90 nearly doubles. The two compiler changes are also not independent: without the node limit, the low
  thresholds are worse than the JVM's defaults.
- **The daemon did not get cheaper**, its compilers aside. C2's code takes 19% less CPU time than C1's, which the mark, the ids and the bundle only make up for.
- **A request saved is not always CPU time saved.** The bundle and CLOCK save 2 ms of the host's time per request; the hints save a quarter of that.
- **Four changes show no gain:** pooled response buffers, the resuming scan, the daemon's young generation and the search for Groovy.
  The pool's 5% was from one process per variant, where processes differ by 4%.
- **The gains at a region cache do not multiply.** Their ratios give about 1.5, but `a0eaae0` is only 1.17 times slower. Changes of other work, such as
  admission control, lie between the two commits; the difference was not profiled.

## Everything together, on one machine

Commit `fcc45b1` against `a0eaae0`, alternately, on the idle machine. The repository is `piton sim generate --scale 0.3 --commits 300 --seed 60317`, and the
command `piton sim bench --sections checkout,cold --samples 40 --duration 12`, with `--executable` for `a0eaae0`. Every answer was right. In the order of the runs:

| Measure | `a0eaae0` | `fcc45b1` |
|---|---|---|
| `piton checkout`, p50 ms | 21.1, 18.1, 21.5 | 13.8, 15.5, 15.3 |
| The same, slowest of 40 | 33, 31, 40 | 19, 20, 20 |
| Git mirror | 26.7, 23.3, 26.9 | 21.3, 23.9, 23.7 |
| `tar x` | 21.5, 17.4, 20.4 | 16.1, 17.9, 18.3 |
| Sparse clone | 173, 156, 174 | 138, 158, 161 |
| Piton / mirror; at most 0.5 is required | 0.79, 0.78, 0.80 | **0.65, 0.65, 0.65** |
| Piton / `tar x`; the goal is 1 | 0.98, 1.04, 1.06 | 0.86, 0.87, 0.84 |
| Cold checkouts per region CPU second; 400 is required | 346, 351, 331 | 450, **377, 365** |
| The same in a node's first 3 s | 93, 110, 100 | 179, 131, 137 |
| Cold checkouts a second that the load reached | 894, 733, 748 | 1,069, 741, 614 |
| Sparse clones per CPU second | 9.4, 8.8, 9.1 | 10.8, 9.8, 9.4 |

The checkout process gained 1.38 times, with ranges that do not overlap, and still misses half of the mirror's time.

**Cold checkouts miss the required 400 in two of three runs.** `f21e261` had [495 to 525](checkout-process.md) with the same options and another seed,
while `a0eaae0` had about the same figure as now. That may be a regression between the two commits. The figure also rises with the rate that the load reaches, as it would if
a node that has served fewer checkouts is still compiling. One attempt to compare the two commits, on a machine at a load average of 180, reached under 20 checkouts a second and
showed nothing. The next step is to alternate them on an idle machine, with and without the AOT cache's profiles, whose training changed in between.

## A possible loss in the region cache

Cold checkouts per region CPU second were 522 at `f21e261` and 377 at `fcc45b1`, on different repositories and machines. Alternating three times on one machine, `f21e261` had
381, 474 and 461, and `a5763ed` 389, 408 and 439. The ranges overlap, so most of the difference was the setting, but a loss of about a tenth is likely: the older commit's runs were
also the more disturbed by other tenants. In a node's first 3 s the order is reversed, 47 to 67 against 104 to 133. The AOT cache's longer training would explain both, and was not tested by itself.
