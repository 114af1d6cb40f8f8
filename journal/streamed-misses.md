# Streamed misses, and warming by difference

## Problem

With 300,000 files, 0.6.0 took 136 requests and 14 s for a cold checkout of 30,000 files across 80 ms, since it filled a buffer, drained it and scanned again. A new region cache loaded 10.5 MB/s by the same loop,
and reported ready with 5% of the tip. A land of 1,000 scattered files made each shared cache read the whole tip, for 70 CPU seconds, and so did a restart.

## Options for a cold fetch

| Option | Outcome |
|---|---|
| Larger buffers, or two in turn | Memory for each job, and still a round trip for each buffer. Not built |
| A loader thread for each stream, with every request as its reader | Overlaps verifying too, but adds two hand-offs to each small miss, and works outside admission control. Not built |
| A second path for large fetches | Each outage rule would exist twice. Not built |
| **The buffer becomes a sliding window of the one response** | Chosen. A small miss behaves as before |

- **Single flight.** A stream cannot claim its whole subtree, or a request for one file would wait for 200 MB. It claims its next 4 MiB before it admits their parents. A request whose first miss is such a claim
  waits for that window and plans nothing itself. 32 cold checkouts at once, two of each of 16 directories with 98,755 files, received 117,091 objects, trees included, on a heap of 256 MiB, and none failed.
  Two large fetches that reach a shared directory at different times may both load it.
- **Back-pressure has a price.** A paused job leaves a window of unread data on the connection that all jobs share, and eight stop it. So only six streams wait for their clients.
- **A failure after the first MiB** now aborts a response that has begun, where a 503 was possible for up to 32 MiB.

## Warming

The warmer compares two roots instead of collecting landed paths, so a split shard needs no special case. The check of the whole tip reads the index and the trees above the extents. A cache that started
empty requests content with its trees; any other requests trees first, and a directory whole only if it lacks most of it.

After that, 40% of a wide land's CPU was the blame warmer, which decoded a page of the file list for each file. Keeping the decoded pages took the land from 3.0 s to 1.3 to 1.7 s, together with a lower load and the AOT cache.

## Results

`piton sim bench --sections caches`, checkouts on tmpfs. The shared machine had a load average of 20 to 90; the idle one used another seed.

| Measure | 0.6.0, shared | Now, shared | Now, idle | Required |
|---|---|---|---|---|
| A new region cache across 80 ms, MB/s | 10.6; 10.5 | 248; 195; 145 at a load above 90 | 292; 344 | 200 |
| A new central cache from a store, MB/s | 51; 58 | 86; 213; 154 | 322; 349 | |
| A restart, until ready | 30 s, by timeout | 0.1 s | 0.1 s | |
| A wide land, region CPU s | 72; 74 | 1.3; 1.5 | 1.6; 1.7 | 2 |
| A cold checkout across 80 ms: requests | 136 | 3 | 3 | 6 |
| Its seconds; without the delay | 13.7; 2.4 and 14.9; 3.2 | 2.7; 2.4 and 2.8; 2.6 | 2.6; 1.8 and 2.4; 1.5 | 1.3 times, and 0.4 s |
| A warm checkout from the device, against `tar x` | 3.4 | 1.9; 2.3 | 1.4; 1.4 | 1 |

With 4 streams the region loaded 166 MB/s at a load of 110; the gain of 6 was not measured alone. The last idle cold checkout misses its bound by 0.09 s. The probable limit is the receive window of 4 MiB on a heap of 256 MiB, which carries
50 MB/s, and the job has about 55 MB. A cold host's CPU, 4 to 5 s against a floor of 0.65, is that of a new JVM.

The warm checkout was bound by the host's one thread: 0.58 s, of which zstd took 0.33 and the cache's reads under 0.1. These runs precede the checkout's decoding on several threads.
