# The CPU cost of a fetch at a region cache

## Problem

A warm region cache took 2.4 ms of CPU per cold checkout ([profile](checkout-cpu.md)). The goal is 1 ms, and encrypting and copying
the bytes need about 0.25 ms.

## Setup

A client reads the recent tip, reads main and fetches one job of `piton sim generate --seed 9 --commits 300`, over TLS: 220 to 380
files, 469 KB compressed. The machine was shared, at a load average of 75 to 330, which inflates every figure. Variants therefore ran
at the same time, as separate nodes. Figures are a node's CPU in ms per checkout without its compilers. Each variant is one process,
so the ranges do not include the spread between processes, which was about 4% where it was measured.

## Each change by itself

48 concurrent jobs on 8 clients; the last three of eight batches of 3,000.

| Change | Batches | Against the start | Context switches |
|---|---|---|---|
| None | 2.25, 2.17, 2.21 | | 15 |
| Ids with explicit `equals` and `hashCode` | 2.16, 2.08, 2.11 | -4% | 15 |
| Pooled response buffers | 2.12, 2.05, 2.11 | -5% | 14 |
| Pooled buffers, several TLS records per system call, and parsing on the selector thread | 1.92, 1.83, 1.89 | -15% | 10 |
| `SubtreeCache`, and no entry steps in a server's walk | 1.85, 1.88, 1.87 | -16% | 14 |
| All of these | 1.67, 1.63, 1.67 | -25% | 11 |

In the first 3,000 checkouts of a JVM, compilers included, all of them together took 5.4 ms against 6.9.

**Writes of 65,024 bytes instead of 65,536** came later. With its HTTP/2 header, a full write was four TLS records and a fifth of
9 bytes, and just over one TCP segment. The fetch alone, in two processes each: 1.00 to 1.06 ms before, 0.87 to 1.02 after, with
medians of 1.01 and 0.91.

## Choices

- **Batching inside Jetty's `SslConnection`.** Its `wrap` hook may consume any amount, so a subclass encrypts until a larger buffer is
  full. Jetty's handling of partial writes and of shutdown stays as it is.
- **No reserved threads.** With them, Jetty handed the selector to another thread for each request, and the HTTP/2 parser to a third.
  The handler never blocks, so neither was needed.
- **Subtree answers hold references.** Framed bytes would also save a scattered copy, but would store popular files twice and need a
  second kind of sink. An answer covers at most 128 files, so a land invalidates little. It expires after 10 s because a hit does not
  count as a use of its objects, which the main cache would otherwise evict first.

## What failed

- Batching TLS records was expected to remove most of the 18% in `writev`. By itself it saved 0.1 to 0.3 ms of 2.8, near the noise of
  that run: the cost is per segment and per page, and on loopback it includes the receiver's TCP input.
- Writes of 256 KiB saved nothing over 64 KiB (2.69 to 2.81 against 2.55 to 2.76 ms). With direct buffers for the ciphertext too, a fetch
  took 1.21 to 1.28 ms against 1.11 to 1.36.

## Many connections and other requests

One node sized for 12 cores, before the change of the write size. Requests arrive faster here, so they share wake-ups and upstream
reads of main. Compilers are included.

| Request | Clients | Requests/s | CPU ms, last two batches of 10,000 |
|---|---|---|---|
| Recent tip, main and fetch | 500, with 1,000 connections | 1,300 to 1,850 | 1.24, 1.48 |
| Fetch alone | 32 | 2,800 to 3,300 | 0.93, 0.89 |
| Read of main | 32 | 10,000 to 14,000 | 0.21, 0.17 |
| One file | 32 | 8,600 to 10,300 | 0.16, 0.19 |
| Blame | 32 | about 15,000 | 0.11, 0.11 |

The node got at most 3 cores of the shared machine, so scaling to 12 is not shown. No lock stood out in the CPU profile. A read of main
that shares nothing, at 700 a second, takes 0.85 ms, a third of it in waking threads.

## The whole benchmark

`piton sim bench --sections cold --duration 30`, with G1 in every JVM, for two builds at the same time at a load average of 120. It ran
once, and both reached only 400 checkouts/s, so neither node had finished compiling.

| Build | Cold checkouts per CPU second | In the first 3 s |
|---|---|---|
| `1f240f8`, before | 381 | Not measured |
| `531a944`, with other work of the same hour | 519 | 48 |

[read-gains.md](read-gains.md#a-region-cache) has three rounds of each change on an idle machine. The pooled buffers gain nothing there.

## Distance to the roofline

In the profile with 1,000 connections, AES-GCM and copies are 12%. The rest is socket writes at 18%, reading and admitting requests at
20%, and a flat remainder of HTTP/2 framing, locks, the trees along the paths and thread wake-ups. A checkout is about five times its
bytes' cost. The next steps would be kernel TLS with `sendfile`, which the JDK lacks, or fewer requests per job.
