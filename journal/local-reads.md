# Reads of main inside a region

## Problem

A checkout took 38 ms beside the stores and 99 ms in another region, and one file 21 against 98. The difference is one trip to the stores for each
read of main. Reads outnumber lands by 100 to 600 times, so the lands should pay for that trip.

The starting design was scheduled visibility with polled clock bounds. Leases that invalidate block nearly every read at 50 lands/s, and
acknowledging once all caches have the tip lets main go back between caches. [The share of local reads](local-reads-feasibility.md) was logged on real hosts
first; [the model and the simulation](local-reads-model.md) and [an independent check](local-reads-check.md) followed.
`docs/local-reads.md` of release 0.2.0 has the rules as built.

## Changes to the starting design

| Starting design | Built | Why |
|---|---|---|
| A poll is a call of its own, and the fallback returns the newest tip after a wait | A poll is an ordinary read of main, and the leader returns the tip that is visible | One path instead of two. A region without a declaration would have waited up to the delay on nearly every read at 50 lands/s, or have had to trust clocks too |
| A bound lowers `upper` after 250 ms and counts for `lower` for 100 ms | A sample's horizon is at least its time and the delay; a tip's release comes only from responses that list it | Two constants and their constraint are gone. The argument holds for repeated freezes of the leader, which ageing by the cache's clock does not cover |
| Each region cache is configured with F, and the stores with the largest | Only the stores have the declarations, and each response carries them | No two files can disagree. A reload switches, with no restart |
| Watches, sequence numbers and status wait as reads do | A node shows only tips that a read of main has returned there, and the feed marks events as pending | One rule for every endpoint, enforced in two classes |
| Bounds belong to a Raft term | They belong to a random id | A term can start twice after a failed handover, and a policy can change within a term |

**The first wrong guess** was that the leader could answer with its visible tip by its own clock alone. If that clock stops just after a poll, a region releases a batch
that the leader still considers pending, and the next read at the leader goes back. This is why the starting design's fallback takes the newest tip. The remedy is the
one that protects a region cache: the caller's clock. A central cache sends its horizon, which on a healthy system equals the leader's time on arrival, so nothing waits.

**A host's answers never go back,** with a false declaration too. In one process that is a maximum. Across a restart it would need a synced write for each new tip, 50 a second on
a one-core host. Instead the first schedule after a start sets a minimum: its newest tip, released without credit. That costs one wait of up to the delay per process.

## Faults on the way

- Schedule ids were random 64-bit numbers, and the signed varint holds 62 bits. Half of all leaderships answered no read. The first trial by hand drew a small id
  and passed, so the search began in the wrong place, with the polling.
- A region cache sent a horizon with its polls, and took a response without a schedule for a local one. It would have polled for ever after the switch went off.
- The review of the model found two more: a policy proposal that was not bound to its term, and one that a failed handover forgot.

## Trade-offs

On 30 real hosts at 50 merges/s with slow servers, three periods of 40 s each. Figures are p50; p99 in ms, in the remote regions. They were measured on
the same patches before a move of packages; `f220804` removes them.

| Variant | Commit | Result | Decision |
|---|---|---|---|
| Off | | Checkout 103; 197. One file 99; 145. Land 99; 194 | The default |
| On: the leader acknowledges, with a fixed delay | | Checkout 47; 177. One file 11; 48. Land 259; 383. Every read was local | **Chosen** |
| The lander's region releases the acknowledgement | `7475c25` | Land 185; 347 | An acknowledged land would be in later reads only if the declaration is true. The prototype also failed the check when it was switched at run time |
| The delay adapts to recent reads | `3aa3e5e` | Land 243; 346. 0.55% of the reads went to the stores | 16 ms for each land does not pay for fallbacks near the reads' p99, and for more state |
| No speculative checkout | `23185b5` | The same p50, and 23.3 ms of CPU against 24.2 | Without local reads it costs 37 ms, so removing it only there would add a second path |

Half of the blames still went to the stores, for a p50 of 97 ms. [Warming them](blame-warming.md) brought that to 15.

## Result

[The runs on 90 hosts](fleet-with-local-reads.md) have the figures against the targets.

The land rate was measured at `840e0f6` on five stores of 8 cores, with 8,000 lands a second offered for 10 s to 4,096 writers, alternately. After a first run on cold stores at 3,646, it was
4,457, 4,442 and 4,102 with local reads, and 4,275, 5,391 and 4,543 without: 0.98 times at the median, and 0.82 in the worst pair. **These runs are unchecked:** reading 84,000 lands back outlasted
the time allowed for each. An earlier attempt on the fleet's own stores also timed out, and its output was not collected.
