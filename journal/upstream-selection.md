# Leaving an upstream that is slow but alive

## Problem

On 90 hosts, delaying one of a region's two caches by 30 to 60 ms took that region's median checkout from 104 to 185 ms for as long as the delay
lasted. Health was a flag. Six places set it, with six thresholds, and any successful probe cleared it. A hedge never fired, since its delay follows
the host's own median. Each earlier remedy was a special case beside the flag: [alternating reads of main](far-tail.md), a [standby feed](standby-feed.md), and a rule for a quiet feed.

Two facts rule out the usual balancers. A remote read of main includes 80 ms that no choice changes, and its noise. And a host sends about 10
requests a second, so a policy that tries a slow node once every few seconds puts that node into the p99.

## Options

`FleetRoutingTest.main` runs each in a seeded discrete-event model: 300 hosts at 5 jobs/s, each job a read of main and a fetch, caches with a queue at 35% utilization, and hosts
whose busy core delays responses. The costs are assumed: 0.3, 1.5 and 0.1 ms of a cache's CPU, and 4, 60 and 0.2 KB, for a read of main, a fetch and a probe. The model has no
hedges, and does not charge a host for its requests. The last row runs the product's code; the others are short versions of the published designs, with one setting each.

Job p99 in ms from 2 s after the onset, with 2 caches; with 6. One cache is delayed by 30 to 60 ms, or stops for half of the time in periods of 30 ms, or has a third of its CPU.

| Choice | No fault | Delayed | Stalling | Starved | Requests per job | Cache CPU | Bytes |
|---|---|---|---|---|---|---|---|
| Rendezvous hashing alone | 109; 110 | 207; 201 | 346; 252 | 6,257; 311 | 2 | 1 | 1 |
| Choice of two by peak latency and outstanding requests | 109; 110 | 202; 189 | 167; 133 | 111; 112 | 2 | 1 | 1 |
| A pool of probes, after Prequal | 109; 110 | 186; 111 | 247; 166 | 115; 114 | 6; 8 | 1.22; 1.33 | 1.02 |
| Each read of main to two caches | 99; 100 | 110; 105 | 133; 106 | 102; 102 | 3 | 1.17 | 1.06 |
| **Rendezvous hashing, with outliers ejected by probe latency** | 109; 110 | 110; 110 | 133; 111 | 115; 112 | 2.9 | 1.05 | 1.003 |

No option herded or oscillated. With 6 caches, the busiest one's share of a second's fetches was at most 1.2 times an even split for the choice of two and the pool,
1.3 for duplication, and 1.47 with ejection, against 1.45 for hashing alone. No cache's share had a standard deviation over time above 0.1 of an even split.
Cache hits do not differ, since [every region cache holds the whole tip](region-sharding.md).

- **The choice of two** explores with real requests. A slow cache costs twice as much as a fast one, and so does one outstanding request.
- **The pool** avoids the caches with the most requests in flight. A delayed cache that gets no jobs has the fewest, so with two caches it is sometimes the only candidate.
- **Duplication** has the best tail, also without a fault, though part of that is the model's independent noise. It adds a request to each job's budget of 3 or 4, every
  bundle travels twice, and the central caches get twice the reads. It was not run on real machines, and is the option to try if those costs become acceptable.
- **Ejection** never prefers the fastest node, so the split stays that of the hash. A probe excludes the 80 ms, and no job pays for learning that a node is still slow.

A probe of `/healthz` does not show that a cache is cut off from its own upstream. Probing with a read of main would, but it loads the stores of an idle cluster and
brings the 80 ms back. So a cache reports its own selector's verdict in `Piton-Isolated`. A doubling hold-down time bounds the cost of any other fault that probes miss.

## Results

One pair of `piton sim run`, old and new at the same time at a load average of 33 to 45: 30 hosts, 2 caches in each region, 3 stores. It ran the first version, with the median.
Cells are the p50 and p99 in ms of the affected regions' checkouts.

| Fault | Before | After |
|---|---|---|
| A region cache delayed by 45 ms, from 2 s after the onset | 93; 202 | 89; 118 |
| A central cache delayed by 45 ms, the same | 93; 181 | 90; 101 |
| The first 2 s after a region cache pauses | 92; 225 | 90; 224 |
| The 4 s after a cut of 8 s heals | 89; 761 | 89; 423 |

The third row led to the early hedge: the first read of main waited 1.5 round trips before it went elsewhere. A probe now goes out with it, and is late after 30 ms.
In a second pair, at a load average near 35, a region cache paused 8 times. The p99 of the first 2 s was 220 to 242 ms on the old code and 129 to 132 on the final code.
Behind a delayed region cache it was 191 and 92. The six region caches used 1.03 and 1.18 cores; the builds also differ in other changes.

On real machines: 5 stores, 2 central and 6 region caches, 30 one-core hosts at the peak load per host, and 50 merges/s. One run each. The old code ran with a shared daemon and
the new with jobs in containers and other changes, so compare only within a column.

| | Before (`5e8f82a`) | First version (`9d00fc9`) |
|---|---|---|
| Checkout p99 without a fault | 199 ms | 162 ms |
| With one central cache and one region cache in each region delayed by 30 to 60 ms | 312 ms, 1.57 times | 162 ms, 1.00 times |
| In the 10 s after a region cache is killed; a follower | | 164; 155 ms |
| Longest gap in lands; in reads, when the leader is killed or paused | | 0.75; 0.54 s |
| Median read normal after a cut of 6 s heals | | 1.5 s |

After that cut the first land ended at 0.52 s, the first file at 0.78 and the first checkout at 0.98, and the last waiting job at 2.0. Each host had 17 checkouts waiting, which is 0.8 s of its core.

The final code (`66acf07`) ran once on 90 hosts. The faults hit one of the two caches of one region.

| Period | That region's checkout p99, ms |
|---|---|
| No fault | 174 |
| The cache paused for 5 s | 174 |
| 1% packet loss | 204 |
| A cap of 50 Mbit/s | 238 |
| 48 busy loops on its 4 cores | 247 |

With a central cache cut off only from the stores for 9 s, no job failed, and the p99 of the hosts with this code was 232 ms, against 169 without a fault.
The probes cost a host's TLS thread 0.3 ms per checkout, 2.4 against 2.1, beside hosts with the first version.

| Cut | First waiting file read ends, s after the heal | Median read is normal after | Before the lanes reconnected together and misses stopped waiting for a late feed |
|---|---|---|---|
| 6 s | 0.62 | 1.25 to 1.5 s | 0.78; 1.5 s |
| 30 s | 0.60 | 2.25 s | 0.72; 2.5 s |

## What remains

- After a cut of 30 s a region takes over 2 s to be normal. Routing is done after 0.6 s. The rest is probably the hosts' backlog of up to 8 s of jobs, and the feed's backlog; they were not measured apart.
- Loss, a bandwidth cap and a starved CPU raise the region's p99 by 17 to 42%. A small probe may be quick where a large response is not; that was not confirmed.

## What failed

- **The median of five probes** found a delayed cache, and missed a stalling one: half of its probes are quick, and a probe that follows a slow one starts just
  as the cache runs again. The model's p99 was 180 and 123 ms. With the third highest of eight, and a probe every 100 ms instead of 500, it is 133 and 111. The two changes were not measured apart.
- **Reconnecting the data lanes only after the control lane** spared a paused node some handshakes, and cost a cut region three more round trips. They now wait only while another node is reachable.
- **A flag for a feed's gap** stayed set after the other feed had filled the gap, so the next gap was skipped too early. A scripted test found it.
- **Counting a feed request once it had connected** hid the reconnections to a paused source from the metric. A system test found it.
- Three pairs of `piton sim run` at a load average of 100 to 150 measured only the machine.

## The ranks and intervals of 0.7.0

| Status | When |
|---|---|
| Healthy | Otherwise. The leader of the stores ranks first, and is never recovering. For a write it is never slow either, so only reads go to a nearer store |
| Recovering | Its probes are good again. It lasts a random time of up to 1 s, which doubles to 32 s for a node that keeps failing |
| Slow | Its latency, the third highest of its last 8 probes, exceeds that of the fastest node by a sixteenth plus 15 ms. It ends when none of the 8 does, or the node is the fastest. A host repeats a probe that was clearly faster than its first node |
| Suspect | A call failed on it, or a hedge served the call. It ends with the next probe |
| Unready | Its probe got a 503 |
| Isolated | Its probe has `Piton-Isolated`: all its own upstream nodes are unready, isolated or unresponsive, or it is a store that is 300 ms behind |
| Unresponsive | Its probe failed, or it has sent no response for two round trips and 100 ms since the probe began |

| `RoutingPolicy` | Host | Region | Central |
|---|---|---|---|
| Probes | With calls: the first node every 100 ms, the second and slow ones every second, failed ones every 500 ms. All every 20 s | Every node, every 200 ms | The same |
| A connection without a response | Is closed after 3 s; if only one is silent, it gets no calls after 4 s | Is replaced after 1 s, or for large writes after 4 s. While no node is reachable, a new one is tried every 200 to 400 ms, but for 3 s none follows one that the node has accepted | The same |
| Reads of main | The first node | The one of the first two with fewer reads in flight | The first node |
| Retries until the deadline | Requests without a response | The same | Also `unavailable` responses |
| A restarted node recovers for up to | 10 s, so that its cold JVM gets the load gradually | The same | 1 s |

- A request has one deadline. Each call upstream carries what remains of it, less 0.5 s.
- A short call is hedged as in the SDK, and also as soon as a probe of its node is 30 ms overdue. A write stays with a responsive leader.
- A bulk load of the tip is not hedged, and goes to the nodes with the shortest round trip unless those are down.
- Calls and streams leave an unready, isolated or unresponsive node for a better one regardless of the hedge budget.
