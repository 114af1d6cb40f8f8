# Pushing the feed to regions, against single flight alone

## Problem

The feed sends every new object to every region cache, whether or not a job there reads it. Single flight alone would send
only what is read, and would need no follower, relay or recent history. [The three failures](three-failures.md) measured the two
only together.

## Method

The alternatives are in `7687bee`, "Try the losing sides of four cache trade-offs", which the next commit reverts. The machine
was shared, at load averages of 16 to 150, so consecutive runs are not comparable. That commit therefore puts all three regions
80 ms from the stores and gives each its own variant. Every read of the trace goes to one host of each region at the same
moment, so the variants see the same jobs, merges and machine load. They rotate through the regions over three runs.

```sh
piton sim generate load --seed 7 --commits 300 --traces peak
piton sim generate light --repository load/repo.git --seed 7 --hosts 10 --job-rate 0.6 --merge-rate 20 --traces peak --duration 45
# In light/peak.jsonl, copy each read of host H to hosts 3H, 3H+1 and 3H+2, and spread the merges over those hosts.
JAVA_TOOL_OPTIONS='-Dpiton.variants=base,pull,pull+bundle -Dpiton.imported=300' piton sim run --repository load/repo.git \
  --trace light/peak.jsonl --stores 3 --centrals 1 --region-caches 2 --host-cache 16 --warm-up 14 --history history.gz
python3 scripts/CompareVariants.py base,pull,pull+bundle history.gz
```

The *light* trace has 1,517 reads per region, with stampedes, and 18 lands/s. The *peak* trace (`--seed 8 --hosts 20`, default
rates) has the peak load per host: 4,908 reads per region and 46 lands/s; it ran once. Jobs are in-process and write no files.
Latencies are of reads of main with up to 500 files. Request counts leave out reads of main. No run in the tables had an error
or broke a promise.

One run had the same design in all three regions, by mistake. It gives the noise: p50 within 2 ms, counts within 4%, but p99
up to 72 ms apart. A first attempt at the peak rate, at a load average of 400 and with a 2 GiB simulator heap, only timed out.

## Results

Every variant starts with the whole tip in its region caches, and the central cache keeps its feed. The second alternative
is the strongest pull design at hand: the region's read of main brings a [bundle](tip-bundle.md) of the changes under its jobs' paths.

| Light trace, three runs | **Feed** | Single flight | Single flight and bundles |
|---|---|---|---|
| Checkout p50, ms | 90 | 308 to 316 | 176 to 180 |
| Checkout p99, ms | 126, 135, 110 | 805, 840, 850 | 596, 570, 588 |
| File p50; p99, ms | 90; 103 to 133 | 176; 307 to 339 | 90; 196 to 223 |
| Blame p50; p99, ms | 92; 111 to 175 | 255; 274 to 382 | 189 to 251; 279 to 331 |
| Requests between regions | 430 to 442 | 5,554 to 5,695 | 3,965 to 4,017 |
| Objects between regions, MB | 40 | 27 | 25 |
| CPU of the region's caches, s | 18.1, 18.2, 22.1 | 27.0, 24.6, 35.9 | 20.7, 20.2, 28.0 |

| Peak trace, one run | **Feed** | Single flight | Single flight and bundles |
|---|---|---|---|
| Checkout p50; p99, ms | 95; 212 | 387; 869 | 181; 563 |
| Requests between regions | 1,197 | 16,907 | 11,273 |
| Objects between regions, MB | 92 | 77 | 74 |

## Decision

The feed stays. It costs 1.2 to 1.6 times the bytes, about 1 MB/s per cache at the peak, and keeps a checkout at one round trip.

At these merge rates nearly every job gets a tip that its region has not seen, so the root always misses, and each miss is a
round trip *after* the read of main. Single flight bounds the load, but a job that joins a load still waits for it. Bundles fix
the single file, but not the checkout, and not blame, whose validity comes from the feed's history.

A region of 333 hosts would share more loads than one of 20, which was not measured. It would also read more of what the feed
pushes: the saving in bytes fell from a third to a sixth between the two traces.
