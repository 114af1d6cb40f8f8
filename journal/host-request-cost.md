# What a request costs a host cache

## Problem

The tip checkout's p99 is the queue for a host's one core, of which the host cache took 14 ms per checkout on the fleet. A minute at the peak load has
192 checkouts, 97 file reads and 38 blames. They make 506 requests to the host and 589 from it, and miss 36,000 objects of 39 MB.

## Each change by itself

An idle 32-core virtual machine ran 12 pinned hosts at once, two for each row, [set up as before](host-compilation.md#method). There were three
rounds of 45 s after 18 s of warm-up, with other jobs and other cores in each. Each row adds one change to the row above it. CPU time is in ms per
checkout and includes the other jobs' share: the mean and the range of six hosts. Latency is over the checkouts of up to 500 files of all six.

| Change | Host cache | Daemon | Checkout p90; p99 | One file p99 |
|---|---|---|---|---|
| Before | 20.1 (18.9 to 21.4) | 24.4 (23.2 to 26.2) | 118; 192 | 141 |
| [Compiling once](host-compilation.md), after 4 calls | 12.9 (12.6 to 13.2) | 21.6 (20.4 to 23.1) | 106; 141 | 114 |
| [Huge pages](host-compilation.md#huge-pages) | 11.8 (11.4 to 12.3) | 21.6 (20.9 to 22.9) | 105; 130 | 120 |
| [Socket reads on the calling thread](host-socket.md) | 11.9 (11.3 to 12.7) | 20.6 (19.5 to 22.0) | 105; 139 | 118 |
| Pooled platform threads, not kept | 11.9 (11.6 to 12.2) | 20.6 (19.6 to 22.0) | 102; 146 | 109 |
| A cheaper walk | 11.6 (11.2 to 12.1) | 20.4 (19.3 to 21.8) | 101; 145 | 113 |

Each p99 rests on the eight slowest jobs or fewer, so only the first step in it is established. Checkouts were written to tmpfs, and the machine's
memory had been touched beforehand, which favors huge pages. They had saved the daemon 5% on a shared machine, and saved it nothing here.

The cheaper walk finds a path's member of a tree by binary search and reads only a changeset's root. It also removes three stream pipelines per request and one
`stat` per check of a key file. It was below the noise on the shared machine, and lower in all six pairs here.

## Platform threads

A timed wait of a virtual thread wakes the JDK's timer thread twice, and with one carrier a small answer cannot preempt a checkout. Commit `70228d1`,
"Try pooled platform threads for short requests", ran requests and reads of main on up to 16 platform threads. Both expectations were wrong.

| Measure | Virtual | Platform |
|---|---|---|
| Context switches in a minute | 13,400 | 11,400 |
| CPU ms per checkout | 11.9 | 11.9 |
| A cached file beside two unpaced loops of checkouts, p99 in ms, on the shared machine | 8.5, 10.4, 12.1 | 8.3, 8.1, 12.5 |
| A read of main through four nodes, with 10 cores, p50 in ms | 8.0, 7.5, 7.0, 7.4, 6.3 | 7.3, 7.1, 8.1, 5.6, 5.7 |

A checkout blocks often enough that a small answer waits for it no longer than for a young collection. The last row leans towards platform threads,
but its ranges overlap, and admission control sees only the backlog of virtual threads. So they were not kept.

## Other failures

One or two runs each, on the shared machine. None changed the host's total by more than the noise of 2 to 3%.

- Verifying blobs in a reused buffer saved about 40 ms a minute in the collector, and nothing in requests.
- Resuming an HTTP/1.1 connection on the request's thread moved 50 ms a minute from Jetty's threads to that one.
- Writes of 256 KiB to the socket, tried together with that, saved 7% of the context switches.
- The profile suggested that a request's headers and body were two writes. `strace` showed one.

## Cold checkouts at a region cache

`piton sim bench --sections cold --duration 13` at scale 0.3, for two builds at once on 16 cores each. The cheaper walk and platform threads together gave
291, 410 and 464 checkouts per CPU second, against 261, 384 and 433. The two were not timed apart. These runs reached only 190 to 570 checkouts/s, so the nodes
were still compiling, and the figures are not comparable with the 522 of a whole machine.

The goal of 1,000 is missed. [The fetch alone](fetch-path-cpu.md) takes 0.9 ms of the 1 ms that it allows. A new host also asks for the recent tip and for main, and
the read of main upstream was a fifth of the profile.

## Distance to the roofline

Shares of a host cache's profile without the compilers, after compiling once:

| Work | Share |
|---|---|
| zstd, SHA-256, AES-GCM, and copying the bytes | about 20% |
| The HTTP/2 client, at 1 ms an exchange | 25% |
| The HTTP/1.1 server and admission, at 0.8 ms an exchange | 17% |
| Walking trees and looking up objects | 16% |
| The collector | 8% |
| Timers and the scheduler of virtual threads | 6% |
| Blames, metrics and the rest | 8% |

The first row is the roofline, about 2.5 ms, so a host is at 4.6 times it, down from 8. The requests are near their minimum: one for main and one for the files.
No Java method outside the first row has more than 4%. A region cache answers a small request in 0.2 ms when it is busy, so most of the rest is probably cold processor
caches, and only running less code per exchange would remove it. That means a protocol without Jetty on both hops, for at most about 3 ms.
