# The tail of a read from another region

## Problem

On 1,000 machines, one file had a p99 of 161 ms against the required 150. The first guess was the host's core. But among reads that
overlapped no checkout on their host, those beside the stores had a p50 of 26 ms and a p99 of 55, and those 80 ms away had 106 and 153. The
remote tail was 18 ms longer than the distance explains.

## Method

5 stores, 2 central caches and 6 region caches of 4 cores each, and 30 one-core hosts at the peak load per host. The hosts also made
all 50 merges a second, 33 times their share.
A temporary build logged each upstream read of main, each wait for the feed and each feed event, and the JVMs logged their pauses. Variants
ran at the same time on different nodes of a tier, and changed sides between runs. Each run measures about 80 s.

30 hosts make a region cache read main only 25 times a second, which hides the largest cause. So the later runs added 270 reads a second
at each region cache, the rate in the fleet of 1,000.

## Causes and changes

### A connection that stalls

Plotted for one region cache, the 1,000 machines' slow reads lay in bands 200 to 300 ms wide, 40 to 80 ms above the rest. The bands of different
caches did not coincide, and caches beside the stores had none. These kernels use BBR, which every 10 s may limit a connection to
4 packets in flight for 200 ms, to measure its round trip. A region cache has about 20 requests in flight. That explanation fits, but
no run with another algorithm confirmed it. A lost packet or a large land on the same connection has the same effect.

| Option | Verdict |
|---|---|
| Select CUBIC or Reno on these sockets | Not built. Java has no such option, an unprivileged process may select only Reno here, and Reno would starve the feed on a lossy link |
| A second connection to the same central cache | Not built. It needs another lane with its own probes |
| **Alternate between two central caches** | The standby's connection is already open and probed |

An answer already serves every reader that arrived before its request began, so the stalled half is answered by the next request on the other connection.
No request is added.

| Read of main at a remote region cache, p99 in ms | One connection | Alternating |
|---|---|---|
| Run 1 | 132, 137 | 104, 117 |
| Run 2, sides changed | 134, 136 | 101, 107 |
| Run 3 | 132, 136 | 102, 102 |

The p50 was 88 to 90 on both sides. A deployment with one central cache gains nothing. 1% of the reads waited more than 10 ms for the feed, near and far. That looked harmless, and
was not once a central cache was slow: see [standby-feed.md](standby-feed.md).

### A hop through a follower

A follower asks the leader for each read index. A central cache now learns the leader from the probes that it already sends, and ranks it first.

| Read of main at a central cache, p50; p99 in ms | Through a follower | At the leader |
|---|---|---|
| Run 1 | 8; 15 | 6; 12 |
| Run 2 | 7; 15 | 5; 12 |
| Run 3 | 8; 19 | 5; 15 |

In a fourth run the control's own ranking began with the leader, and both had 4 ms. The cost is that the leader serves all misses of the central caches:
it used 1.1 to 1.3 cores, and each follower 0.3.

### Garbage from metrics

Young collections came at whole seconds, when the simulator scrapes. The Prometheus library wraps its output in a `BufferedWriter`. On a
virtual thread, JDK 25 starts that with 512 characters and grows it by exactly each write's length, up to 8,192. One scrape of 16 KB allocated 21.6 to 22.6 MB, and on a
platform thread 0.07 to 0.24 (three alternating runs). On a host that was two young collections per scrape.

## What failed

G1 pauses a central or region cache for 0.5 to 0.9% of the time, 20 to 40 ms at once. About half of a pause is system time: the cache grows, and
each first touch of memory costs these virtual machines 2 to 7 µs a page.

| Collector of a region cache, one run each | Pauses in 80 s | Median, ms |
|---|---|---|
| **G1** | 14 | 36 |
| Promotion after one collection | 8 | 61 |
| The same with a young generation of 64 MB | 24 | 31 |
| G1 with a pre-touched heap of 4 GiB | 7 | 23 |
| ZGC with that heap | 0 | |

- **ZGC and generational Shenandoah without pre-touching** were much worse. The pauses vanished, but the p99 of a read of main at the central caches rose
  from 19 and 25 ms to 92 and 105, and that of one file from 209 to 232. Both walk through fresh memory until the heap is full. These JVMs were also
  newer, and ZGC cannot use the AOT cache, so the run does not separate the causes.
- **Pre-touching** works, and is not the default: a heap defaults to half of the machine, so two nodes on one machine would exhaust it at their start.
- **Huge pages on hosts,** on alternate halves of the fleet in three runs, saved 0 to 8% of a host's CPU time and cost about 8% more in its first 25 s.

## Result

With all three changes, the one-file p99 on 30 hosts was 140 ms in both runs, and the tip checkout's 188 and 211. Before them it was 209 and 350 on the
same machines. That difference includes the [compiler options](host-compilation.md).
