# Faults and bulk data between regions

All figures are from one shared machine, with proxies that add 80 ms and lose no packets. Each region sent 20 reads of main and 12 lands a second, and a checker compared every response with main.

## A leader with a bad network

In 0.6.0, a leader that could send but not receive stalled main for 2.1 to 3.1 s: it stepped down after 1 s, and only then did the followers' timeouts begin. One whose links slowed to 400 ms stayed, and every read took 860 ms.

| Option | Decision |
|---|---|
| Step down after 500 ms | No: late responses on a loaded machine would cause elections again, and the followers' timeout still comes on top |
| A reason in the server's handover monitor | No: it asks the peers for their status over the very network that is bad |
| Stores exchange their time to a quorum continually, so that the leader already knows a successor | Built |

| Fault of the leader's region | 0.6.0, from an earlier trial | Now, three runs |
|---|---|---|
| Cannot receive | 2.1–3.1 s | 1.0 s |
| Slows to 400 ms | Stays | A new leader after 1.4–1.8 s, and a stall of 0.6 s |
| Killed; cut off; cannot send | 0.9–1.7 s | 1.0–1.3 s, by the same election |

A leader that still hears a quorum transfers properly, which costs one slow round trip: a successor that lacks one entry loses, because it needs the votes of all three remaining stores. Only a leader that hears no quorum
sends `TimeoutNow` at once. A slowdown to 700 ms falls between the two, and stalled for 1.1 s in one run and 2.0 s in another at a load average of 75.

### What failed

- **Handovers lengthened the election timeout.** The fifth and sixth fault of a series stalled for 2.2 s. Moving the leader back between faults counted as instability, and had doubled the timeout. `leader_region` does the same in production, so a
  handover no longer counts. A series of 15 faults then stayed at or below 1.3 s.
- **A region that was cut off looked like the best successor.** With equal round trips every run passed. With 40, 90 and 140 ms, cutting off the nearest region raised the leader's time to a quorum from 40 to 140 ms, while that region's last
  report still said 40. The futile transfer stopped lands for 2 s, and its `TimeoutNow` arrived after the heal and caused an election. A silent peer now counts only if no quorum is heard; the stall is 0.2 s.
- **Sampling every peer every 100 ms** cost five idle stores about 0.09 cores. A follower within 10 ms of a quorum now samples once a second.

## Later stalls through proxies

At load averages of 16 to 45, the leader's region's own longest gap after the heal was 0.1 to 0.3 s, or 2.7 to 3.1 s with the start of its JVMs. Round trips of 40, 90 and 140 ms gave stalls of 1.1 to 1.4 s.
[With dropped packets](every-interface-check.md#stalls), the stalls are longer.

## Bulk data

| Case | Change | 0.6.0 | Now |
|---|---|---|---|
| 50,000 files land beside two small lands a second | `YieldingWindow` | 20.8 s and two 503s | 2.7 and 3.8 s; 150,000 files in 10.3 s |
| 12 MB at 10 Mbit/s | Time for the later hops to drain | 503 on three of three tries | 200 after 10.3 s |
| An emptied store beside a healthy one, 320 MB | `SnapshotSources` | All of it crosses, from the leader | 52 MB, the log since the snapshot |

An upload that yields to small lands had one entry in flight, which is right for a disk and wrong for a long link. A fixed larger window would queue 3 s of data on a thin link, so the window follows the commit time. Its base is the round
trip from before the upload: one measured meanwhile includes the upload's own queue, and would let the window grow without end.

For the thin link, the leader's commits could be reported as progress through every tier. That needs a new message for one rare case, so the wait is simply longer, but only while the node responds to probes.

Not done: log entries still cross once for each store, because relaying them would change Raft's replication. Two emptied stores of one region both copy from the leader (648 MB). A region with one central cache takes its second feed from another region.

## A deeper pipeline of lands: tried, not kept yet

The sequencer has 3 batches in flight, so at 80 ms a land waits up to 27 ms for a slot. A trial set that depth to the round trip divided by 7 ms, between 3 and 12. At 50 merges/s in the simulator, the
median merge took 96 ms in the leader's region and 176 elsewhere (load average 69), against 103 and 184 (load average 63). Of three alternating pairs at load averages up to 236, two were better and one was much worse, in
checkouts too, so the tail could not be judged. More entries in flight also make it likelier that the successor of a leader that hears nothing lacks one. Repeat the faults above on a quiet machine before adopting it.

## A host and a cache that was slow a moment ago

A host probes its second cache once a second, and judges it by the third highest of eight probes. So for 6 s after a fault that cache looked as slow as the first had just become. Now a probe that is clearly faster than the
first cache is repeated at once, until the window agrees. In the routing model, with 50 ms of delay:

| The other cache recovered | Time to leave, before | Now |
|---|---|---|
| Just now, after both were slow | 5.2 s | 0.2 s |
| 0 to 0.5 s earlier | 3.1 s | 0.2 s |
| 2 s earlier | 1.1 s | 0.2 s |

The model's probes are aligned with the fault; up to 1 s more can pass before the first one. The first test passed without the fix, because it made the host's own first choice the one that recovered.

## Layouts

A change is refused only if it gives a region a majority where none had one. Refusing every layout that a region's loss would stop would forbid 3+2+1 and 2+1+1, through which every replacement passes; those stop main but lose nothing.
For a region that stays down, removing its two stores leaves 2+1, in which one region acknowledges alone. The procedure therefore adds a store first.

## The remaining checks

One run each unless a count is given. The first two had proxies of 80 ms, the load and the checker of the first section, and load averages of 90 to 190.

| Check | Result |
|---|---|
| Three stores in one region move to 2+2+1 by the manual, through `piton deploy`. The leader's region is then killed, replaced by the procedure, a store of the 2+2 restarts, and the region returns | 15,522 requests and no violation. No request failed outside the dead region. Its loss stalled the others for 1.3 to 1.6 s. The procedure took 26 s |
| 3+3+3: a region is killed, and then another store restarts | 3,639 requests, no violation, and none failed in the other regions. The longest gap was 1.0 s |
| Two region caches are slowed by 200 ms in turn, each from the moment that the other recovers; 8 hosts in `piton sim run` | The p90 was 254 to 271 ms for 0.5 s, 53 to 60 for another 0.5 s, and then the healthy 18, at both changes |
| `spec/check --full` | All 39 runs as expected; the largest has 233 million states. In three processes it took under 20 minutes |
| Packet loss | Not tried: the kernel had no `netem`, and a TCP proxy cannot lose packets |

One region, on an idle machine: `piton sim run --stores 5 --centrals 2 --region-caches 1 --warm-up 8`, with 10 s of `peak` on 30 hosts and 900 files, alternately three times. The ranges are in ms.

| p50; p99 | 0.6.0 | 0.7.0 |
|---|---|---|
| One file, beside the stores | 5.2–6.6; 15–17 | 5.3–7.0; 14–24 |
| One file, elsewhere | 86–89; 95–98 | 86–89; 97–100 |
| Merge, beside the stores | 12.4–15.6; 46–57 | 12.6–15.1; 55–72 |
| Checkout, elsewhere | 87–89; 96–101 | 87–90; 97–104 |
| Checkout, beside the stores | 13.8–15.0; 24–31 | 15.4–17.7; 48–67 |

The read of main and the land, which three regions changed, have the same medians. The checkout beside the stores is slower in every pair. It shares its read of main with the single file, so the cause should be in the fetch of
a cold host, which was rewritten meanwhile; that was not profiled.
