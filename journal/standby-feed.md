# Following the feed from two central caches

## Problem

In the [second run on 1,000 machines](thousand-machines.md#the-second-run) one of the two central caches was on a slow machine, and never failed a probe. Nine of the 18
region caches took their feed from it. Their remote hosts had a p99 of 243 ms for one file and 279 for a checkout, against 158 and 203 behind the other.

[Alternating reads of main](far-tail.md) had hidden the slow cache from those reads, and so exposed the feed: a job learns a tip from the fast cache, and waits for the
slow one to deliver its objects. If it waits 100 ms, or the feed is moving to another source, it misses and pays a second round trip between regions.

## Options

| Option | Verdict |
|---|---|
| Rank central caches by latency | Not built. It needs a threshold and hysteresis, and each move of the feed leaves a gap of one round trip |
| Stop alternating | It gives up 30 ms of the healthy p99, and every read then waits for the slow cache |
| **Receive every event from both, and apply the first copy** | No decision to get wrong. It also covers a central cache's pause, and one connection's stall |

The second stream stays on the second central cache of the region's ranking, whatever its health, so it does not move when the first does. It applies only
an event that continues the position. Skipping a gap stays with the first stream, since that discards the recent history. A copy that arrives second is not verified or cached.

## Result

43 machines, with 30 hosts at the peak load. In each run one remote region had the old build and the other the new one, and they changed sides between runs. Each central cache in
turn was stopped and continued at random, 30 ms on average each, for 30 s. A client beside each region cache read one file at main 150 times a second. The hosts' jobs broke no promise.

| p99 in ms, two caches in each of three runs | One feed | Two feeds |
|---|---|---|
| The feed's first source is slow | 281, 235; 285, 262; 254, 258 | 126, 155; 120, 124; 139, 129 |
| The other central cache is slow | 117 to 140 | 113 to 136 |
| Neither is slow | 108 to 133 | 107 to 127 |

It gains nothing measurable on healthy machines. The cost is twice the feed's bytes from the central caches, about 1 MB/s more for each region cache at 50 merges a second.
The stores send no more. It has not run on 1,000 machines.

## What remains

A slow *region* cache has no such remedy. A host hedges after 1.5 times its own median latency, which rises with that cache's. Hosts would have to compare their region caches.
