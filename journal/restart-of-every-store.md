# The outage after a restart of every store

## Problem

Seed 61911 of the [fifth check](independent-check.md#the-run-that-failed) failed. Its `fail-writeback` on region 0 restarts 11 of 19 JVMs twice, under load.
No land succeeded for 56 s or more, so watches did not reach main's tip within the checker's 50 s. After the recovery gates had opened, 12 to 15 s passed until a store led.

```sh
piton sim generate load --seed 61911 --scale 0.02 --hosts 6 --job-rate 6 --traces faults --duration 140
PITON_JAVA_OPTIONS=-Xmx4g taskset -c 24-31 piton sim run --repository load/repo.git --trace load/faults.jsonl \
  --stores 5 --centrals 2 --region-caches 2 --warm-up 5 --jobs container
```

## Causes

CPU by thread was sampled every 2 s. The 8 cores were saturated throughout, and each store got about half a core.

**1. The caches flooded the stores with TLS handshakes.** A cache without a responsive upstream opened a connection for each lane and node every 200 ms, and abandoned it after 3 s.
That is up to 150 handshakes a second from two central caches, on cold JVMs. The slower the stores were, the more they got. Raft's own handshakes shared that CPU, and probes between
running stores timed out for up to 20 s. Those attempts are meant for a partition, where TCP cannot connect. Now none follows, for 3 s, a connection that the node has accepted.
The gates then opened as soon as the last store served, instead of up to 40 s later.

**2. Each restart replayed the whole log.** The 12 to 15 s were no election: a leader had appended an entry within about 2 s, but reports that it leads only after it has applied its log.
The database had never been flushed, because no write buffer had reached 32 MiB. Each store applied 21 MB of log and derived its blame again, twice. Five stores alone on those cores took 3 to 4 s for it.

| Option | Outcome |
|---|---|
| Flush at 12 MiB in all write buffers, unless RocksDB has flushed within 5 s | Chosen. A load that fills a buffer every 5 s gets no extra flush. A slow load gets about four times as many blob files, by calculation. The land rate was not measured again |
| Flush by time alone | Not built: blob files are never merged, and there would be thousands of tiny ones a day |
| RocksDB's write-ahead log | Not built: it writes every land once more, for a rare event |
| An AOT cache that is trained on a store | Tried by hand: 7.4 s of CPU per store until a leader, against 7.2 and 8.0. The compilers take half of it either way |
| `-XX:-AOTReplayTraining` | 7.8 s: no gain |
| C1 only | 4.7 s, but it would slow a store for its whole life |
| No blame until the store serves | Not built. Blame takes as much CPU as the replay, but on its own thread, so only a store with less than a core would gain |

Election backoff and the gate's polling were suspected, and the logs show no delay from either.

## Results

The machine was shared. The load average is that of the run's end, on 32 cores. Every run is listed.

| Code | Seed | Cores | Load average | The fault lasted | Longest time without a land | Failed jobs | Violations |
|---|---|---|---|---|---|---|---|
| Before | 61911 | 8 | 97 | 121 s | 119 s | 1,647 | 158 |
| Before | 61911 | 8 | 200 | 83 s | 70 s | 1,420 | 68 |
| Fix 1 | 61911 | 8 | 92 | 71 s | 65 s | 1,202 | 48 |
| Fixes 1 and 2 | 61911 | 8 | 108 | 71 s | 32 s | 706 | 0 |
| The same, with a profiler | 61911 | 8 | 59 | 67 s | 34 s | 606 | 0 |
| Final | 61911 | 8 | 219 | 73 s | 37 s | 769 | 0 |
| Final | 61911 | 8 | 138 | 70 s | 32 s | 672 | 0 |
| Final | 61921, which has the same fault | 8 | 112 | 77 s | 38 s | 837 | 0 |
| Final | 61922, which has none of its kind | 8 | 191 | | 3 s | 0 | 0 |
| Final | 61911 | 32 | 129 | 26 s | 11 s | 62 | 0 |

In the first row, 15 s passed before the simulator started any node again. That did not recur, and its cause is not known. Fix 2 was not run without fix 1.

**What remains is CPU.** From the first open gate to a leader took 6 to 17 s on 8 cores, and 4 and 1 s on 32. Profiles of two stores and a central cache in that time were flat: compilation,
the replay of some hundred lands, blame, and the refusal of waiting requests. The gain of fix 2 is partly that main now returns between the two restarts.

## A silent watch

The checker's timeouts came from the length of the outage. But a watch did break `explicit-failure`: with the only store paused, it sent heartbeats for the whole 60 s of a test.
A cache's long poll returns its old tip whether main is idle or unreachable, so a region that was cut off would have shown its watchers a quiet main indefinitely.

A node that serves watches now reads main after 3 s without a changeset, once for all of them, as a watch of drafts always did. In the same test the stream ended after 10 s, and `piton watch` exited with 4 after 18 s.
The resumed request must be refused too: its first heartbeat would otherwise count as progress, and the SDK would resume forever.
