# More writers than the leader can serve

## Problem

On separate machines (five stores of 8 cores, 80 ms between regions), 5,000 closed-loop writers made about 500 writes/s in the
worst minute, with three rejections for each success, against about 4,000 with 3,750 writers. The same setup sometimes held
5,000 to 5,800. In the collapsed state, 23% of the leader's Java samples were the `admission` thread writing rejections.

## Method

Three stores on one machine, on tmpfs, over TLS. The followers shared three cores, and one JVM with the benchmark's writers had three
others. The leader had two carriers, on one core or two. Each option was a run-time switch in one build, so that all ran against
the same warm processes. A run is 12 s after 8 s of load. The history grew from run to run, and sealing and compaction shared the leader's cores.

The noise is large: with 300 writers, where the timeouts below never apply, two runs made 894 and 503 writes/s.

## Cause

A write that has waited for 1 s is rejected, and returns to the end of the same queue, since only the leader can serve it. So N writers
send about N / 1.5 s requests a second, however few are served. Parsing and rejecting them takes processor time from the writes, which
causes more rejections. With 3,000 writers on one core, the leader answered about 2,000 requests a second in every run, of which 180 to 560 were successes.

Retries on followers and hedges are not needed for this loop: without either, goodput was still 180. Which writer succeeds is chance, so some wait for over 20 s.

Not shown: that the same loop explains the collapse on 8 cores. There it began at a backlog of about 1 s of work, and here only at about 4 s.

## A longer timeout for the class `land`

Alternating runs. The last column is the slowest write of each run, with its retries.

| Leader's cores | Writers | Timeout | Writes/s | Rejections/s | Slowest, s |
|---|---|---|---|---|---|
| 1 | 1,500 | 1 s | 575, 535, 465 | 742, 739, 814 | 16, 17, 20 |
| 1 | 1,500 | 5 s | 458, 362, 371 | 0, 0, 77 | 4, 6, 13 |
| 1 | 3,000 | 1 s | 529, 340, 289 | 1,321, 1,804, 1,716 | 22, 24, 25 |
| 1 | 3,000 | 5 s | 559, 692, 653 | 446, 190, 320 | 18, 11, 20 |
| 2 | 4,000 | 1 s | 1,254, 1,693, 1,444 | 574, 299, 643 | 10, 8, 12 |
| 2 | 4,000 | 5 s | 1,295, 1,441, 1,291 | 0, 0, 0 | 6, 6, 6 |

It removes the deep collapse and shortens the slowest write, but costs 20 to 30% at 1,500 writers. A write that waits for over 2 s is hedged,
and the leader then serves both copies: it sent 942, 713 and 668 successes a second in those runs. The rule against hedging a write
that the leader already has does not apply to applications, since `/healthz` names the leader only to nodes.

## What failed

| Option | Writes/s | Baseline |
|---|---|---|
| No hedge of a write, and no second store after a 429 | 180 on one core; 898 and 905 on two | 225; 1,254 to 1,693 |
| Rejections on a thread of their own | 283 on one core; 1,159, 1,684 and 1,401 on two | The same |
| No pause for the scheduler's backlog | 352 on one core; 1,512 on two | The same |
| 5 s, and a whole start window after each pause | 1,312, 1,402 and 1,174 on two cores | 1,291 to 1,441 with 5 s alone |
| 5 s, and no hedge of a write | 547, 421 and 695 with 1,500 writers, no rejection, slowest 3 to 4 s | 465 to 575 |

The last row is the best result, but an application needs the hedge to leave a paused leader. The first wrong guess was that the
clients' extra attempts drive the loop; the second, that the dispatcher's own time is the limit. On saturated cores, a rejection costs the same on any thread.

## Decision

The timeout stays at 1 s. Commit `cfc302b3` has 5 s, with its test. It avoids the deep collapse, but costs 20 to 30% at a lower overload, and has not run on separate machines.
The next step is that timeout with a client that probes the node of an overdue write, and hedges only if that probe is overdue too.
