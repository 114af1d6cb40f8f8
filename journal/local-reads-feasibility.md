# What share of reads a region could answer by itself

## Problem

In the design for local reads, the leader makes a batch visible D after it applies it. A region cache answers a read by itself if its newest poll proves that no
unknown batch is visible yet. A p99 inside the region needs that for 99% of the reads. A simulation gave 99.3% at D = 80 ms, with an assumed rate of stalls.

## Method

A throwaway build of `123dae5` on [real machines](container-fleet.md#method): 30 one-core hosts at the peak load per host, 50 merges/s, and three regions 80 ms apart. One run.
Each region cache sent an ordinary read of main to each central cache every 10 ms. The leader read its monotonic clock, c, before the read index, and the
reply carried c. The caches logged each poll and each read's arrival. The polling schemes below are subsets of that one log, so all of them saw the load of the heaviest.

A read at time t is local if upper(t) − F/2 < the newest c + D, with F = 80 ms, where upper(t) is the minimum of c + (t − sent) × 1.001 over the replies of the last 2 s.
The host's own bound, the ageing of bounds and the wait before the release are left out; the first two can only lower the share.
In the slow period one central cache, and one cache in each region, sent 30 to 60 ms late. "Better" is the central cache with the lower median in that period, chosen with hindsight.

## Results

Local reads in percent, in the two remote regions: 9,315 reads in 88 s at peak, and 7,188 in 68 s with slow servers.

| Polls | Servers | D = 80 | 90 | 100 | 120 | 140 | 160 | D for 99%; 99.9% |
|---|---|---|---|---|---|---|---|---|
| Better central, every 10 ms | Normal | 98.34 | 99.13 | 99.67 | 99.96 | 100 | 100 | 88; 110 |
| | Slow | 97.50 | 98.72 | 99.64 | 99.97 | 100 | 100 | 92; 109 |
| Alternately, one every 10 ms | Normal | 99.42 | 99.68 | 99.80 | 99.96 | 100 | 100 | 70; 110 |
| | Slow | 96.83 | 97.86 | 99.29 | 100 | 100 | 100 | 98; 111 |
| Both, each every 10 ms | Normal | 99.53 | 99.74 | 99.85 | 99.96 | 100 | 100 | 66; 109 |
| | Slow | 97.50 | 98.73 | 99.74 | 100 | 100 | 100 | 92; 103 |
| Better central, every 20 ms | Normal | 97.83 | 98.66 | 99.36 | 99.94 | 99.98 | 100 | 95; 118 |
| | Slow | 97.11 | 98.30 | 99.26 | 99.94 | 100 | 100 | 98; 113 |
| Alternately, one every 20 ms | Normal | 98.71 | 99.55 | 99.68 | 99.94 | 99.98 | 100 | 82; 115 |
| | Slow | 82.93 | 96.84 | 98.08 | 99.58 | 100 | 100 | 110; 128 |

The median read needs D = 50 ms. Beside the stores, with F = 0, at least 99.86% are local at D = 80 under every scheme.

| Poll round trip, ms | Best | Median | p99 |
|---|---|---|---|
| A remote region | 82.1 to 83.9 | 84.0 to 86.6 | 117 to 126 |
| The same, through the slow central cache | 169 | 193 | 252 to 263 |
| From a slow region cache, through the other | 115 | 138 | 199 |
| Beside the stores | 4.3 to 5.1 | 6.6 to 7.7 | 24 to 29 |

**A read that is not local waits little.** The next sufficient reply came after 4 to 12 ms at the median and 41 ms at most, with alternate polls every 10 ms at D = 80 to 100.
The longest wait of any scheme was 64 ms. That is less than the round trip that every read pays without the feature.

## Conclusions

- **D = 80 ms is not enough once a central cache is slow.** D = 100 meets 99% with polls every 10 ms, and D = 120 meets 99.9%.
- **Alternating is better while both central caches are healthy,** because stalls of about 0.2 s hit one connection at a time, several times a minute. That matches BBR's
  measurement of the round trip, which limits a connection to four packets for 200 ms; the cause was not confirmed. Shorter stalls hit every region at once, and so come from the stores.
- Hosts left the slow region caches, which got 1% of their regions' reads. So the table says little about a region whose caches are all slow.
- The poll's best round trip is only 2 to 4 ms above F, which bounds the wait before a release.
