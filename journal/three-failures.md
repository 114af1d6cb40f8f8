# The three failures: naive designs against Piton

## Problem

The feed, the sequencer and the server-side walk each answer one failure, but no run showed the failure itself. A count
such as "13 objects per stampede" means little without the count of the design that it replaces.

## Where the naive designs live

| Option | Outcome |
|---|---|
| Switches in the cache and the store that turn off the feed, single flight and rebasing | Not built: dead branches on the serving path |
| Naive clients in the simulator, against the same real stores | Chosen. `require_unchanged` on the root already is a compare-and-swap on the tip, and `Walker.answerFetch` over `readObject` already is one request per directory |
| Replaying generated traces with naive hosts | Not built: each design needs its own import and warm-up, and other traffic mixes into the counts |

The cost of the choice is that the feed and single flight are measured only together here; [feed-push.md](feed-push.md) separates them.

The naive cache is shared by a region and holds the previous tip. With no cache, each job would fetch 30 objects (the
changeset, 9 trees and 20 files), which nobody would deploy. The stores' counters include the feed even in a naive round,
so the naive design is counted at its clients, and Piton is charged with everything that the stores served.

## Measurements

All on a shared 32-core machine at a load average of 80 to 160. Counts of round trips and of Piton's objects were equal
in every round; rates and latencies are noisy. Cells are the median of 3 alternating rounds, with the range.

`piton sim compare` (5,000 jobs, 60 writers, 80 ms between regions):

| Failure          | Measure                  | Naive                      | Piton                  |
|------------------|--------------------------|----------------------------|------------------------|
| Tip stampede     | store requests           | 25,651 (25,396 to 27,195)  | 326 (293 to 377)       |
| Tip stampede     | objects sent by stores   | 19,991 (19,882 to 20,949)  | 13                     |
| Tip stampede     | job p99, ms              | 2,260 (2,133 to 2,903)     | 419 (319 to 431)       |
| Merge contention | lands/s                  | 7.4 (4.5 to 19.9)          | 208 (152 to 324)       |
| Merge contention | attempts per land        | 31.3 (25.0 to 36.1)        | 1                      |
| Merge contention | writers with no land     | 46 (41 to 50)              | 0                      |
| Deep walks       | round trips at depth 1   | 4                          | 1                      |
| Deep walks       | round trips at depth 5   | 8                          | 1                      |
| Deep walks       | round trips at depth 10  | 13                         | 1                      |
| Deep walks       | round trips at depth 15  | 18                         | 1                      |
| Deep walks       | latency at depth 15, ms  | 1,512 (1,511 to 1,516)     | 87.5 (83.4 to 89.8)    |

`piton sim compare --round-trip 0 --stampede-jobs 1000`, to separate the designs from the distance:

| Failure          | Measure                  | Naive                      | Piton                  |
|------------------|--------------------------|----------------------------|------------------------|
| Tip stampede     | store requests           | 1,232 (1,117 to 1,277)     | 286 (239 to 436)       |
| Tip stampede     | objects sent by stores   | 232 (117 to 277)           | 13                     |
| Tip stampede     | job p99, ms              | 49.2 (34.3 to 64.5)        | 178 (57.7 to 284)      |
| Merge contention | lands/s                  | 15.8 (10.2 to 17.9)        | 419 (330 to 427)       |
| Merge contention | attempts per land        | 34.9 (34.1 to 37.7)        | 1                      |
| Merge contention | writers with no land     | 26 (26 to 34)              | 0                      |
| Deep walks       | round trips at depth 1   | 4                          | 1                      |
| Deep walks       | round trips at depth 5   | 8                          | 1                      |
| Deep walks       | round trips at depth 10  | 13                         | 1                      |
| Deep walks       | round trips at depth 15  | 18                         | 1                      |
| Deep walks       | latency at depth 15, ms  | 106 (59.6 to 137)          | 12.6 (4.8 to 15)       |

## Findings

- 13 objects is the floor: the merge creates a changeset, 9 trees and 3 blobs, and each leaves the stores once.
- A naive miss is duplicated by every job that arrives while it is in flight, so distance makes the stampede. With 1,000
  jobs the stores sent 4,979 objects at 80 ms (one round) and 232 with no delay.
- With no delay the naive stampede had the **lower** p99: 49 ms against 178 ms. A naive job makes one plain HTTP hop to
  a store, and its cache is a map in the same process. A Piton job's read of main crosses three TLS hops and three
  processes, each of which waits for a CPU on this machine. That explanation is a guess: it was not profiled, and the run
  was not repeated on an idle machine.
- The compare-and-swap race does not need distance: it took 31 attempts per land at 80 ms and 35 with none. It is also
  unfair, which the rate hides: 46 of 60 writers never landed in 3 s. The table therefore has that row.
- Piton's land rate here is that of 60 closed-loop writers that each wait for a read of main and a land. It is not the
  sequencer's capacity.

## The HTML report

The page is inline SVG written by the simulator, with no chart library and no script: a 40 s run is 48 KB. Every value
passes through one escaping function. An error counts as infinite latency, which no axis can hold, so time plots show
the p99 of answered jobs, leave a gap where nothing was answered, and plot errors separately. The first screenshot showed
a tier changing color between plots, because a tier without a value gave up its color index; it now keeps it.

## On an idle machine

At `bec0cdb` with the defaults, the stampede's p99 was 1,188 ms naive and 106 ms with Piton, against 2,260 and 419 on the shared
machine. Piton's store requests rose from 326 to 860. Presumably reads of main form smaller batches when nothing waits for a
CPU. The naive race landed 105 a second instead of 7, but still starved 40 of 60 writers. The run with no delay was not repeated.
