# Independent check of local reads

A model that wrote none of the code listed the promises, read the code, recorded real clusters under faults, and planted bugs.
**The check found four wrong responses, and all are fixed. No recorded run had a stale read within the documented assumptions.**
The runs are of `9846a76`, which has the first two fixes. Each figure is one run.

## The promises

| Name | Promise | Assumes | Checked by |
|---|---|---|---|
| Land | An acknowledged land is in every later read | The clock of the host or of its region cache runs | A script |
| Host | A host's responses never go back, across its restarts too | Nothing more | The script |
| Region | A read includes what any client of its region has seen | A true declaration | The script |
| Global | A read includes what any client has seen, in a read, land, conflict, watch, rebase, sequence number, `last_known` or status | Also symmetric paths. Otherwise the inversion is at most the difference of the one-way delays | `monotonic-main`, and the script |
| | A kill, pause, partition, restart, clock step, freeze of one machine or switch costs only time | | All validators |
| | A dead or cut-off region delays no land, and stops serving main | | Times in the history |
| | A node that doubts its bounds falls back, and raises its metric | | `/metrics`, logs |

The script shares no code with the checker, and is not in the repository. It reports each read of main with a lower sequence than a response that
had ended before the read began. It ignores responses without a sequence, and uses watch events only for Global.

## Runs

`sim run --local-reads --observe-main --warm-up 5` at scale 0.05, on 12 cores of a shared machine. The jobs are those of a `faults` trace, with most checkouts cut to one file:
about 65 jobs/s on 12 SDK hosts or 27 on 6 host processes, and 8 lands/s. There were 3 stores unless stated, and `-XX:TieredStopAtLevel=1`.
*Mixed* draws kills, pauses, partitions in either or both directions, delays, freezes, clock steps, wipes and switches, every 3.5 s. Reads are those of main with a sequence, the observer's included.

| Scenario | Faults | Jobs | Reads | Lands | Land | Host | Region | Global |
|---|---|---|---|---|---|---|---|---|
| **True declaration** | | | | | | | | |
| Mixed, 5 stores | 27 | 7,715 | 18,887 | 1,006 | 0 | 0 | 0 | 0 |
| The leader freezes for 60 to 300 ms | 24 | 1,963 | 4,001 | 261 | 0 | 0 | 0 | 0 |
| Both caches of a region freeze | 36 | 1,879 | 3,936 | 259 | 0 | 0 | 0 | 0 |
| Each tier freezes in turn; host processes | 70 | 2,139 | 10,303 | 674 | 0 | 0 | 0 | 0 |
| Switches by reload during partitions, and by restart | 17 | 5,176 | 11,914 | 667 | 0 | 0 | 0 | 0 |
| A region is cut off, or killed | 4 | 5,169 | 11,525 | 632 | 0 | 0 | 0 | 0 |
| Mixed, with paths of 10/70 and 70/10 ms | 13 | 3,903 | 8,860 | 506 | 0 | 0 | 0 | 503, within 51 of the allowed 60 ms |
| **False declaration** | | | | | | | | |
| Mixed, 90 ms declared for 80 | 12 | 3,815 | 8,541 | 524 | 0 | 0 | 0 | 0 |
| 380 ms declared, on paths that alternate between 380 and 80; hosts restart | 81 | 3,917 | 6,474 | 469 | 0 | 0 | 0 | 0 |
| The same with host processes | 20 | 1,647 | 5,213 | 496 | 0 | 0 | 0 | 0 |
| **500 ms declared, and detection removed** | | | | | | | | |
| Mixed | 13 | 3,796 | 7,618 | 465 | 0 | 0 | 4 | 2,115 |
| Host processes | 0 | 547 | 2,259 | 176 | 0 | 0 | 7 | 458 |
| A round trip of 10 ms; hosts restart | 124 | 2,593 | 5,877 | 354 | 0 | 0 | 5 | 2,032 |
| **Outside the assumptions** | | | | | | | | |
| A region's caches and hosts freeze together | 11 | 670 | 2,890 | 227 | **2** | 0 | 0 | 2 |

A wrong guess was that a false declaration would test Land and Host. The caches detect it so soon that even Global held. The three runs without detection use a
copy of `bef85e8` that ignores contradictions, and so takes the whole false credit. Region and Global then fail, as documented. The last row confirms the documented limit.

**A cut-off region.** Of 452 reads of main that began in it during three partitions of 10 s, 6 succeeded before the partition ended, all begun in its first 80 ms. The median land request
took 167 ms during the faults and 168 outside them in region 0, and 249 ms in both cases in region 2.

**Doubt.** After the freezes of each tier, `piton_clock_contradictions_total` was 3 to 11 on the seven frozen caches, and 0 on three others. With 90 ms declared, all four
region caches logged the warning, and their local share was under 5%, against 41% in the mixed run. The observer's direct reads count as upstream ones.

### Six overloaded runs

The first runs had up to 171 jobs/s and the default compilers, with two clusters at once on the 12 cores. The load average was 130 to 240, and where it was noted, the median checkout took 4 to 13 s.
Their 104,097 jobs and 174 faults, 14 of them handovers, broke none of Land, Host and Region, and Global only on asymmetric paths. **Three of the six failed `explicit-failure`:**
88, 14 and 1 watches did not reach main's tip in time. Most reads fell back to the stores, so they tested little of the protocol, and the table uses a lower load.
To find the cause, the trace with 88 ran unchanged at `840e0f6`, with AOT caches and alone on those cores: no violation, and a median checkout of 14 ms. That points to CPU starvation. The other two were not repeated.

## Planted bugs

Each mutant changes one expression, and ran for 15 to 45 s. The counts are violations that `sim run` reported.

| Mutant | Faults | Violations |
|---|---|---|
| A land is acknowledged when it is applied | None | 303 |
| A cache resolves a pending sequence | None | 447 |
| A cache uses a schedule past its completeness | A partition of the region | 141 |
| A region cache ignores the host's horizon | Region caches freeze | 45 |
| The leader ignores the central cache's horizon | The leader freezes | 9 |
| A new leader does not wait for earlier schedules | 6 handovers | 2 |
| A tip is released 40 ms early | None | 3 |
| A tip is released 20 ms early | None | **0** |

Two more mutants also lacked detection, had a false declaration, and were checked by the script, twice each. **Neither broke Host,** so the recorded evidence for it is weak:
only the first mutant above did, 15 times.

| Mutant | Result |
|---|---|
| A cache may return a tip older than one that it has shown | 182 and 164 violations of Region, against at most 8 without this mutation |
| A restarted cache ignores its first schedule's tips | No effect in 140 restarts of hosts. Probably the region cache's own newest tip hides it. `VisibilitySimulationTest` catches this bug |

## Findings

| # | Wrong response | Needs local reads | Fix | Test |
|---|---|---|---|---|
| 1 | A request whose deadline passed during a pause sent a negative `Piton-Timeout`, and got a final 400 | No | The timeout is never negative | `EndpointTest` |
| 2 | A draft with a pattern-like `require_unchanged` path was accepted because of a pending land, and so revealed it | Yes | The response waits until that land is visible | `ScheduledVisibilityTest` |
| 3 | A deposed leader rejected such a draft with a final 400, although its successor had landed the path | No | A read index precedes the check | `LeaderChangeTest` |
| 4 | A host resolved `rev=N` through a region cache that had released N early, and could then return a main before N | With a false declaration | The host's later reads wait for N | `MainReaderTest` |

The first two are from an earlier pass; their fixes were read and their tests run again. The last two came from reading the code, and their tests failed before the fixes.
No history showed them, not even a run without detection before fix 4.

## What the check cannot see

- An error of 20 ms or less in a release. Status is polled every 25 ms, and each hop adds time. [The model and the simulation](local-reads-model.md) cover those.
- Drift and slewing: all nodes share one clock rate.
- A path that shortens at once. The proxies keep a connection's bytes in order, so a later request cannot overtake.
- A freeze at a chosen instruction. Polls are 10 ms apart, so every freeze follows one closely, but the rest is chance.
- Lists and events of drafts, which only `ScheduledVisibilityTest` observes. A store's land counters and Raft indexes do run ahead of main.
