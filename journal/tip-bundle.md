# Sending a job's changes with the tip

## Problem

At 50 merges/s the tip has always moved by the time that a read of main returns. A checkout then made one request to
compare its paths, and two more if they had changed. Each went from the command to the host cache and on to the region
cache, in sequence, after the 80 ms that could have hidden it. `piton cat` made two requests, and its host three.

A profile of a one-core host showed why that costs more than the round trips. At 5 jobs/s the code of a request runs on cold
processor caches and is never compiled by C2, so each request took about 1 ms in the command and more in the host. Verifying
a checkout's content was under a tenth of the host's time.

## Options

| Option | Verdict |
|---|---|
| Hosts follow the feed | Rejected unbuilt: every host would verify 50 merges a second, of which its jobs need almost none |
| One request that streams the recent tip's files, the tip and the difference | Rejected unbuilt: the node and the client would have to run the same correction in lockstep, and a failover could not resume it |
| A want that names a base, as a second kind of walk | Rejected unbuilt: it saves two of three requests, but adds a two-sided walk to the one algorithm that every tier verifies |
| **The answer to the read of main carries the difference, as a hint** | Built |

A bundle has no order and no promise of completeness. Its objects are verified by id like any others, and what is missing is
fetched as before, so the existing path is the fallback and a bundle cannot change an answer. The region cache takes it
only from memory, so it never delays a tip by going upstream. It descends both roots level by level and drops the ids that
both levels have, which needs no pairing of names and so handles shards without knowing about them.

The base must be known before the read starts. Asking the host for its recent tip first would put one request ahead of the
read, and during an outage two timeouts in sequence. So the client remembers its last tip for 5 s, and without one it does
what it did before.

## Requests of one job at main

| | Command to host | Host to region |
|---|---|---|
| `cat` | 2, now 1 | 3, now 1 |
| Checkout, after the tip | 1 or 3, now 0 | 1 or 3, now 0 |
| Checkout, before the tip | 3, now 2 | unchanged |

## Measurement

Two hosts, each pinned to one core, ran the same 318 jobs at the same time against one region cache, with 12 merges/s and
80 ms to the central cache. The machine was shared, at a load average of 110, and its stores stalled for seconds in this
run, so only CPU time is comparable. Compiler threads are left out.

| CPU ms in 59 s | Without | With |
|---|---|---|
| Host cache | 4,340 | 3,810 |
| Command daemon | 6,740 | 6,460 |

The second variant also had a smaller young generation in the daemon; [read-gains.md](read-gains.md#a-one-core-host) times the two separately.
[host-tail.md](host-tail.md) has the latency on separate machines.
