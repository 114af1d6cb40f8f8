# The cost of a hop

## Problem

A region cache served 416 cold checkouts per CPU second. The requirement is 1,000, and the bytes allow about 4,000. The requirement was **not met**:
no change below gains more than about 15%, and those that gain have a cost elsewhere, so none was kept.

## Where the time goes

`perf` with frame pointers, on a warm region cache in a virtual machine of 32 shared cores: 2.0 ms per checkout at 1,130 checkouts a second. A checkout is three
requests (the recent tip, main and the fetch), 0.58 upstream reads of main and about 12 context switches. Shares are of the process without its compilers.

| Work | Share | ms |
|---|---|---|
| Parking and waking threads: `futex` and `epoll_wait` | 21% | 0.42 |
| `writev`, half of it the receiver's TCP input on loopback | 12% | 0.25 |
| Gathering about 400 scattered objects into the response buffer | 10% | 0.20 |
| Encryption, with the engine's copy | 7% | 0.14 |
| The walk and the lookups of subtrees | 6% | 0.11 |
| Sending the upstream read of main | 5% | 0.11 |
| The rest, which is flat: parsing, decryption, header coding, admission and metrics | 39% | 0.77 |

**Roofline.** The earlier 0.25 ms counted encryption and one copy. With the kernel's TCP path, sending the bytes takes about 0.45 ms here, or 2,200 a second.
A context switch costs about 35 µs in this virtual machine, and a small request about 0.3 ms in all.

**Jetty is not the limit.** Its own code, in client and server, is 15% of the samples, and the kernel is 38%. A free HTTP/2 library would gain about 1.2 times, so
no version on Netty was built. The estimate for 1 ms is one request per checkout, served on the thread that read it. That would bypass admission control.

## First attempts

Each was a switch in one build, on an otherwise idle machine, with the hosts of `piton sim bench --sections cold`. A new region cache was measured from second 8 to
13 of its load, compilers included, in three rounds. The repository is `piton sim generate --scale 0.3 --commits 300 --seed 60317`.

| Position in its round | Change | Checkouts per CPU second |
|---|---|---|
| 1 | None | 346, 468, 480 |
| 1 | Two selectors, a cached identity per certificate, and no Alt-Svc customizer | 414, 437, 424 |
| 2 | `SubtreeCache` copies the ids, so that they are adjacent in memory | 412, 487, 474 |
| 2 | Writes of 261,000 bytes, and direct buffers for decrypted data | 476, 487, 470 |
| 3 | `SubtreeCache` holds wire frames, which are sent with one copy | 460, 537, 489 |
| 3 | No request for the recent tip: the host waits for main | 540, 553, 543 |
| 4 | Compile thresholds at a fifth | 500, 537, 499 |
| 4 | Four carrier threads | 503, 506, 502 |

The order did not rotate, which was a mistake: the hosts' JVM was still warming up, and both changes in each of positions 2 and 4 have the same figure. Gains under a
tenth cannot be told from that.

- **Dropping the recent tip** is the one clear gain, of about 15%. It was not kept, because that request lets a host in another region fetch during the 80 ms of
  its read of main. Only a host that has seen no tip for 30 s sends it, so the benchmark overstates its share of a real load.
- **Wire frames** gained 4% in the median, inside the ranges. Under uneven traffic most of them would be copied once, sent once, and then copied again by the collector.
- **A busy node is cheaper per checkout.** On the shared machine, one run each: 434 to 538 with 32 cores, 588 sized for 4, and 694 confined to 2, of which it used 1.7.
  The benchmark's node uses 2 to 3 of its 32 cores, so nearly every hand-off wakes an idle processor.

Not measured: the switches on saturated nodes side by side, which would separate gains of a few percent.

## Second attempts

The same repository and hosts on an idle machine of 32 cores, at `9846a76`. This time the hosts' JVM was warmed first and the order rotated. Each variant had a new region cache,
measured for 5 or 6 s after 11 s of load, at about 1,500 checkouts a second. That is twice the rate that `piton sim bench` reaches, and its figures are lower.

| Series | Change, by itself | Checkouts per CPU second | Gain | Context switches per checkout |
|---|---|---|---|---|
| 1 | None | 477, 464, 478 | | 13 |
| 1 | A read runs on the selector thread that woke it | 542, 486, 534 | 12% | 8.5 |
| 1 | The JVM is sized for 4 processors, and runs on any | 541, 562, 546 | 14% | 7 |
| 2 | None, twice in each round | 463, 467, 461; 468, 460, 441 | | 13 |
| 2 | `SubtreeCache` holds wire frames | 523, 524, 509 | 13% | 13 |
| 2 | A loop touches a subtree's objects first, so that their memory misses overlap | 493, 468, 496 | 7% | 13 |
| 2 | Writes of 261,000 bytes | 482, 470, 472 | 2% | 13 |
| 2 | Upstream reads of main start 4 ms apart instead of 1 | 518, 499, 521 | 12% | 11 |
| 2 | Together: the selector thread, wire frames, large writes and 4 ms | 605, 604, 581 | 31% | 7 |
| 2 | No change, but the node is confined to 4 cores, as deployed | 595, 618, 629 | 34% | 8 |

In the next 6 s the medians of series 1 were 492, 561 and 581, so compilation is not the gap. Even four changes together reach only 60% of the requirement.

- **The selector thread** is commit `6e0db2c`, reverted in `1216623`. It needs three private members of the JDK, and a watchdog for reads that occupy a selector. It showed no gain on
  one-core hosts. The guess that hand-offs were most of the gap was wrong: a third fewer context switches saved 0.2 of 2.1 ms.
- **Wire frames** do win here, which the first attempts could not show. But the benchmark repeats 500 jobs on a tip that never moves, which is their best case. Frames copy what the
  cache now only refers to, once for each cached ancestor and again every 10 s. They were not measured under uneven traffic with lands, so they were not kept.
- **Touching the objects first** overlaps the unchanged range in one run of three, and needs a field whose only purpose is to keep the compiler from removing the loop.
- **4 ms between reads of main** adds up to 3 ms to each job of a busy region. Region caches used 3.5 of 24 cores on 90 hosts, while the checkout's p99 missed its requirement.
- **Sizing for 4 processors** would cap a large machine. A node on 4 cores has that gain already.

## A host's miss

In a profile of hosts on one core, zstd is about 32% of the samples without the compilers and hashing is 23%, the benchmark's own hash included. The receiving
side of the transport is under 10%. A missed blob is decoded twice, once to admit it to the cache and once to write it. Passing the decoded bytes on would save
half of the zstd time, but would keep up to 2 MB per job alive in a young generation of 16 MB. It was built later: see [missed-blob-decoding.md](missed-blob-decoding.md).

## Deleted optimizations

[read-gains.md](read-gains.md) showed no gain for pooled response buffers, the resuming miss scan, the daemon's young generation and the Groovy property. `Preloading` was
never timed alone. The blocking HTTP client for Unix sockets saved 1 ms per checkout, which no longer crosses that socket as HTTP. It also tested an idle connection
before use. Jetty's client notices a close on its selector instead, so a request at the very moment that a host closes the connection fails, as it does over TCP.

## Against `acaddf0`

`piton sim bench --sections cold,lands` on the same repository, alternately, with the default 8 s. Commit `17e35a5` has the new admission checks and routing, and all
deletions but the HTTP client's. The machine's host was contended, with 3 to 4 of 32 processors waiting on average, so absolute figures are low.

| Measure | `acaddf0` | `17e35a5` |
|---|---|---|
| Cold checkouts per region CPU second | 248, 316, 313 | 304, 308, 299 |
| The same in a node's first 3 s | 71, 76, 78 | 89, 84, 88 |
| Lands/s | 4,974, 6,082, 6,547 | 5,599, 6,800, 6,520 |
| `git fast-import` queue | 2,009, 1,890, 2,077 | 2,003, 1,983, 2,123 |

Later, on an idle machine, with `--sections container,cold,lands` and `--executable`:

| Measure | `a0eaae0` | `acaddf0` | `f7dae89` |
|---|---|---|---|
| Cold checkouts per region CPU second | 271, 300, 289 | 412, 379, 409 | 405, 384, 388 |
| The same in a node's first 3 s | 104, 106, 97 | 157, 153, 160 | 171, 158, 179 |

The land rates of those runs are in [blame-warming.md](blame-warming.md#the-cost-to-lands).
