# The CPU cost of a checkout

## Problem

In `piton sim run`, a region cache spent 10 to 15 ms of CPU per checkout against a target of 2.5 ms, and a packed host
about 20 ms. One 32-core machine was overloaded at 1,660 jobs/s.

Everything below ran on a shared 32-core VM with a load average of 75 to 250, without AOT caches. The repository is
`--seed 1 --scale 0.3 --commits 300`: a mean checkout is 400 KB compressed. Profiles are from async-profiler.

## Where the time went

300 packed hosts, 313 jobs/s, 20 s, one cache a region:

| Process | Share of its CPU |
|---|---|
| Region cache | JIT compilers 36 to 44%; serving fetches 10%; reading main upstream 5 to 8%; metrics scrapes 4 to 5%; GC 1 to 3%. The rest is a flat profile of per-request code |
| Simulator | zstd about 20%; ZGC 15 to 19%; SHA-256 10%; JIT compilers 7%; SHA-1 for the history 5% |

The first guesses were wrong: 16 KB frames, copies and per-request metrics are each under 5% of a region cache. Its 10 to
15 ms are mostly the start of a JVM. A short run ends before the compilers do, and it also divides the cost of cats,
blames and scrapes by the number of checkouts. The same code, after 15,000 checkouts, takes 2.4 ms.

## Region cache

A client with 12 threads on one TLS connection reads main and fetches a whole checkout, 21,000 times, from a new node. The
four variants ran at the same time, once each. Figures are the node's CPU in ms per checkout.

| Variant | First 3,000 | Compilers, all 21,000, in s | Last two batches of 3,000, without compilers | The client, same batches |
|---|---|---|---|---|
| Before | 7.96 | 20 | 2.38, 2.42 | 1.90, 1.92 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 5.28 | 8 | 2.48, 2.52 | 1.87, 1.93 |
| `-XX:+UseTransparentHugePages` | 7.19 | 19 | 2.14, 2.24 | 1.80, 1.89 |
| The client accepts 64 KiB frames and reads 64 KiB at a time | 8.66 | 21 | 2.33, 2.26 | 1.73, 1.71 |

All three are kept; their combination was measured only in whole simulations, below. Less inlining costs 4% in the steady state, but a node that has
just restarted takes full traffic while it compiles, and that is when the tail is worst. Hosts do not get huge pages, which
can raise resident memory. The gain of larger frames at the node is within the noise.

The roofline, from the profile of a warm node at 2.5 ms: AES-GCM is 4% and two copies are 5%, so bytes alone need about
0.25 ms. The gap is `writev` at 18%, since Jetty writes each 16 KB TLS record separately; parking and waking threads, about
20%; and one cache lookup per object, 10%. Reaching 1 ms needs several TLS records in one write, fewer hand-offs, and
cached answers for whole subtrees. None was built.

## Packed hosts

Each host decompressed and hashed what it missed, and kept its own copy. They now share a `SharedObjectPool`: a host still
fetches every object that it misses, and compares the bytes with a verified copy if another host holds one. A real host
cannot do that, so the simulator leaves out about 3 ms of a real host's CPU per cold checkout; the report says so.

100 hosts, 500 checkouts, no network, alternating in one JVM; CPU in ms per checkout of the host and the job:

| | Round 1 (cold JVM) | 2 | 3 | 4 |
|---|---|---|---|---|
| Separate copies, job's thread | 12.19 | 10.21 | 9.61 | 9.32 |
| Shared pool, job's thread | 7.17 | 7.50 | 6.82 | 6.98 |
| Separate copies, whole process | 20.80 | 12.70 | 11.54 | 10.08 |
| Shared pool, whole process | 8.86 | 8.66 | 7.20 | 7.32 |

In one simultaneous pair of whole simulations at 313 jobs/s, the simulator went from 3.71 to 2.77 cores, and the checkout
p99 from 807 to 162 ms. That p99 mostly shows how scarce CPU was.

Two thirds of the remaining 7 ms are the job's zstd (32%), SHA-256 (18%) and SHA-1 (16%). Remembering each blob's Git hash
across jobs would remove most of that. It was rejected: a timed job would no longer do a real job's work, and the checker
would rely on the server's ids. The peak's 3,000 checkouts/s therefore still need 21 cores for hosts and jobs alone.

## Whole simulations

Simultaneous pairs at 313 jobs/s with 12 s of warm-up, at a load average of 40 to 50. No run had an error.

Everything above, with AOT caches, against the start without them (one pair): simulator 2.61 against 3.50 cores, the three
region caches 1.92 against 2.01, checkout p99 107 against 106 ms. With CPU to spare the p99 does not change, and in a run
this short a region cache still spends 11 ms per checkout.

The second half of the warm-up ran only about 350 jobs/s, since each of its 30 hosts waits for round trips. It now has five
hosts a core, from 30 to 150. By itself, in three pairs:

| Warm-up hosts | Region caches, cores | Stores, cores | Checkout p99, ms |
|---|---|---|---|
| 30 | 1.79, 1.86, 1.74 | 1.23, 1.19, 1.26 | 121, 133, 105 |
| 150 | 1.67, 1.77, 1.64 | 1.07, 1.02, 1.10 | 114, 122, 104 |

## What failed

- Huge pages for the simulator: ZGC's heap is shared memory, for which this kernel has them off. No change.
- Comparing whole simulations: at a load average over 200 they collapsed whatever the variant. A fixed amount of work,
  and CPU time per thread, stayed comparable.

## Together, against the baseline

`piton sim bench --sections cold --duration 15` on an idle machine, alternating, with `--scale 0.3 --commits 300 --seed 9`.
Cold checkouts per CPU second of the region cache:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `a0eaae0` | 352 | 340 | 387 |
| `b66c170` | 377 | 378 | 407 |

Each pair is 5 to 11% better, but the ranges overlap and Git's figure rose as much in the same runs, so no gain is established.
