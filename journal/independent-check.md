# Independent check of the promises

The promises are listed in docs/guarantees.md. This check was made without having written the code: by reading the
caches, the SDK and the land path, by random faults, by a separate HTTP client, and by planted bugs. The machine was
shared throughout, with a load average of 40 to 225 on 32 cores, so times are pessimistic. Each figure is one run, and
no run was repeated.

## Random faults

Load: `sim generate --scale 0.02 --hosts 12 --job-rate 6 --traces busy`, about 25 jobs/s, 2 central caches and 2 caches
in each region. A fault was due every 6.5 s and lasted 0.5 to 4 s, with a uniform action (kill, pause, partition in any
direction, wipe, rollback). The next fault did not wait for recovery; one without a free target was skipped.

| Stores | Seed | Build | Seconds | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|
| 3 | 3 | a0eaae0 | 715 | 101 | 18,231 | 2,021 | 0 |
| 5 | 5 | a0eaae0 | 715 | 106 | 18,459 | 19 | 0 |
| 5 | 11 | With the fix below | 270 | 39 | 7,053 | 30 | 0 |

With five stores, 48 of the 49 errors were jobs on a host that was down.

Seconds until both reads and lands resumed, as median / maximum (fault count). A few faults in the long outages have no
resume time in the report and count as 0, so the column for 3 stores is too good.

| Target | 3 stores | 5 stores | 5 stores, seed 11 |
|---|---|---|---|
| Leader | 1.9 / 39.1 (34) | 0.8 / 2.5 (38) | 0.7 / 1.4 (12) |
| Follower | 0.6 / 62.0 (21) | 0.4 / 2.3 (26) | 0.5 / 1.9 (12) |
| Central cache | 0.5 / 3.0 (24) | 0.5 / 2.4 (21) | 0.5 / 0.7 (7) |
| Region cache | 0.7 / 2.5 (6) | 0.4 / 1.0 (11) | 0.8 / 1.0 (3) |
| Host | 1.0 / 9.2 (10) | 0.5 / 2.7 (7) | 0.4 / 0.9 (3) |
| Whole region | 4.0 / 20.5 (6) | 4.9 / 8.3 (3) | maximum 7.0 (2) |

**Three stores missed the 5 s failover bound after 8 of 34 leader faults.** A store often took over 10 s to restart, so
faults overlapped, and the recovery gate then waits for all three, as designed. That does not explain everything: once,
at the highest machine load, all three gates were open for 28 s before there was a leader, and once for 8 s. The
election backoff, up to 16 s, is the suspect; it was not confirmed (journal/failover.md has the causes). In 8 restarts of all stores of an idle cluster there
was a leader as soon as all answered.

## Planted bugs

In a scratch copy: 3 stores, 25 s, four simultaneous lands on one file every 250 ms, a partition and a kill of the leader.

| Bug | Violations |
|---|---|
| None | 0 |
| A read of main joins a request in flight | 8 `monotonic-main` |
| No conflict check after the first land of a batch | 67 `linear-history` |
| A land is acknowledged before replication | 2 `monotonic-main`, and no `durability` |
| The same, with both followers killed and then the leader wiped | 3 `durability`, and 95 in other promises |
| None, with those faults | 0 |

The first trace lost no early acknowledgement. A leader has to stay reachable without its followers for that, which a
single fault rarely arranges.

## A separate client

| Case | Result |
|---|---|
| All stores paused, cold host: file and archive at the tip's id, and an absent path there | 200, 200, 404 |
| All stores paused or killed: main, unknown ids, a sequence number, uncached blame and log, a partly cached archive, a draft | 503 after 6.5 to 6.8 s; no 404 |
| A land while the stores are paused | `unknown`, and it landed after they resumed |
| 1,645 lands, each first sent on a connection closed within 30 ms, then repeated; two leader kills and two pauses | Main grew by exactly 1,645; every repeat got the same id |
| One watch over that time | The same 1,645 changesets in order, on one connection |

Reading the code found no path to a stale main, a false 404, a false `"landed": "no"` or a wrong blame.

## Found: an outage starved reads at known ids

Each read of main held its admission slot for 7 s while the stores were silent. Test: all stores paused, and for 20 s
one host got 200 archives/s at main and 5/s at a cached id.

| | Reads at the known id | Reads of main |
|---|---|---|
| Before | 31 of 100 refused with 429 | 491 of 4,000 got their 503 after more than 10 s, at worst 11.5 s |
| After | 100 of 100 answered; median 10 ms, maximum 2.7 s | All 503; median 0.5 s, maximum 7.0 s |

Now `MainReader` waits only 0.5 s once the upstream has given no tip for 7 s. Requests still go upstream, so the first
read after the outage succeeds. Refusing at once was not built, because it fails reads after the stores are back. A cap
on waiting readers was not built either, because a stampede during an ordinary election would exceed it.

## Open

- A request has no single deadline. With three stores, 41 of 1,676 refused read jobs took over 10 s, at worst 14.4 s.
  A read of main that succeeds late and a fetch that then fails would explain it. A fix passes one deadline through
  every step and tier.
- Misses and lands still hold their slots for 7 s during an outage.
- Not covered here: real machines, power loss, slow or full disks, clock skew, and overload at ten times capacity.

## Repeat on the final code

The trace with seed 11 ran once more at `b66c170`, after the last change to a node, with 5 stores: 40 faults, 7,053 jobs and no
violation. All 29 errors were jobs on a host that was down. After each of the 12 leader faults, reads and lands resumed
within 1.4 s. This repeated the recorded check only, not the review.
