# Baseline

The baseline is commit `a0eaae03753f819fd060a3acf390a52704d12828`: the first version that runs the main job end to end.
Later versions are measured against it, with `piton sim bench --executable` and by replaying one trace on both.

All figures here are from an otherwise idle virtual machine with 32 AMD EPYC cores, on the generated repository at scale 1.

## Latency, 1,000 hosts in one process

`piton sim run` with its defaults and traces of 30 s. Jobs verify their files and write none. p50 / p99 in ms; no run had a violation.

| Trace | Jobs/s | Checkout up to 500 files | One file | Blame | Merge | Errors |
|---|---|---|---|---|---|---|
| `busy`, run 1 | 294 | 88.5 / 105.6 | 87.4 / 103.1 | 87.7 / 100.9 | 97.5 / 286.0 | 0 |
| `busy`, run 2 | 294 | 89.0 / 104.8 | 88.0 / 102.5 | 88.2 / 101.7 | 97.8 / 284.4 | 0 |
| `busy`, run 3 | 294 | 87.9 / 103.5 | 86.8 / 101.6 | 87.2 / 99.9 | 96.9 / 284.2 | 0 |
| `peak` × 0.1 | 595 | 92.3 / 245.8 | 89.1 / 239.7 | 89.5 / 238.1 | 98.8 / 324.1 | 0 |
| `peak` × 0.15 | 871 | 90.9 / 621.6 | 88.1 / 448.5 | 88.4 / 446.0 | 96.3 / 437.8 | 0 |
| `peak` × 0.2 | 1,155 | 3,822 / 14,377 | 2,284 / 9,626 | 2,284 / 8,503 | 1,874 / 9,183 | 4 |

The floor is the round trip of 80 ms, and the median is 8 ms above it. The machine, which also runs all hosts, saturates between
871 and 1,155 jobs/s; at the higher rate the hosts' process took 14.5 cores and the region caches 6.7. The stores shed nothing.
[first-fleet-run.md](first-fleet-run.md) has the same commit on separate machines.

Importing the repository (10,000 commits, 1,289 MB of content) into 5 stores took 21 to 28 s in these six runs.

## Beside Git

`piton sim bench --samples 20 --duration 8`, three runs, with Git 2.39.5 on ext4.

| Measure | Runs | Peer or floor, median |
|---|---|---|
| `piton checkout` process, p50 in ms | 26.3, 25.5, 25.7 | Git mirror 26.4; sparse clone 446; `tar x` 19.7 |
| Cold-host checkouts/s, with 4 region-cache cores busy | 963, 1,049, 1,009 | |
| The same per region-cache CPU second | 237, 263, 252 | Sparse clone 2.2 |
| Lands/s, 3 stores, 256 writers, 8 s | 9,754, 10,303, 10,902 | Git queue 2,616; push and retry 5.3 |
| One writer's land, p50 in ms | 3.7, 4.2, 4.3 | fsync 0.26 |
| Import into 3 stores, commits/s (MB/s) | 596 (80), 729 (98), 724 (98) | |

| Row | Roofline | Top bottleneck |
|---|---|---|
| Checkout process | `tar x` | Decompression and hashing, and the HTTP exchange with the host; see [checkout-file-writing.md](checkout-file-writing.md) |
| Region cache | About 4,000 a second for the bytes alone | JIT compilation in a short run, then one write per TLS record; see [checkout-cpu.md](checkout-cpu.md) |
| Lands | About 18,000 a second for the sequencer | Followers that apply more slowly than the leader; see [sequencer.md](sequencer.md) |

Half of the Git mirror's time cannot be had here by writing files faster alone: with Git's fetch finding nothing new, half is
13 ms, below `tar x`.

Commit `d9589ed` ran alternately with these and looked 10% better in most rows. So did `tar` and Git in its runs, so as ratios
nothing changed.

## The remaining rows

The baseline had no command for these, so each first value is from the commit named. The machine was idle unless the row says otherwise.

| Row | First value | Commit | Roofline | Top bottleneck |
|---|---|---|---|---|
| Highest rate of the peak trace with a checkout p99 within 250 ms | 1,501 jobs/s, at a p99 of 119 ms | `7ed41cd` | About 2,500 for 32 cores, at that trial's 12.4 ms of CPU a job | The hosts' process, with 10.9 of 18.7 busy cores, in a stampede |
| Checkout p99 while a region cache dies; a follower | 199 and 111 ms; 118 and 136 ms. 60 hosts, scale 0.1, shared machine | `1f7f121` | One round trip, 80 ms | Not profiled. A killed process resets its connections, so no timeout is involved |
| Lands and reads resume after a leader fault | Within 1.4 s, 12 faults, shared machine | `b66c170` | One election, about 0.6 s | The election timeout and its random delay |
| Times a new object leaves the stores | Once: 13 objects, with one central cache | `bec0cdb` | Once for each central cache | At the floor |
| Upstream requests for a cold file; a cold checkout | 1 at every depth to 15; 1, counted in `FetchTest` | `bec0cdb` | 1 | At the floor. A read of main is a second request |
| Compare-and-swap attempts per land | 1 | `bec0cdb` | 1 | At the floor |
| Tip checkout p99 at 500 merges/s, against 0.5 | 1.74 ×: 171, 152 and 172 ms against 98, 96 and 101 | `bec0cdb` | 1 × | See below |
| Latency at 3 million files, against the 1/100 repository | Medians of 0.92 × to 1.79 × | `7ed41cd` | About 1 ×: paths are 2 levels deeper | Cold checkouts; see [repository-size.md](repository-size.md) |

The baseline's land rate was held for 8 s. The first hold of 5 minutes was 9,844 a second at `24b1e7d`, against a ceiling near 21,000 for the
sequencer; the limit is the latency of the chain of threads, and compaction ([land-rate.md](land-rate.md)).

**The rate search.** `sim run --max-rate-p99 250` on a trace of 20 s gave, in order, p99s of 147 ms at 526 jobs/s, 123 at 764, 207 at 1,121,
333 at 1,621, 104 at 1,361 and 119 at 1,501. They are not monotonic: later trials have warmer JVMs and host caches, and in this run the
virtual machine's CPUs waited 496 s for the host's. The result is one search, and may understate the machine.

**The merge rate.** One run alternates three segments of each rate under the `busy` reads. At 500 merges a second 41% conflict, and about
290 land. At `7ed41cd` hosts 80 ms away had 123, 120 and 133 ms against 93, 96 and 97: 1.29 ×. Hosts in the stores' region had 42 ms
against 23, so they miss the target as a ratio. Between the two commits, the answer to a read of main began to carry the changed objects,
which saves up to three requests after it; many other changes came with that one, and the first run's figure includes all regions.
What remains is probably queueing for a CPU, since the merges raise the machine's load from 4 cores to 21, of which the five stores take 8.
