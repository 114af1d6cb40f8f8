# The strictness of the stores' fault tests

A review (a model) listed fault tests that had been loosened. This is their state, checked by a model that had not changed them.

| Test | State |
|---|---|
| `RandomFaultTest`, `ReplicationTest`, `CrashTest`, `CheckedLoad`, `DeployedClusterTest`, hangs of up to 9 s | Restored in 0.3.0 |
| `ReadingCasesTest` lands 150,000 files in one attempt; `LargeLandTest` has its long delay | Restored. Each passed once, at a load average of about 70 on 32 cores |
| `change-voters` with two additions | Loses two disks of five again; see below |
| `FleetRoutingTest` allows 3 requests a job, not 2.8 | The old limit contradicts two other tests; see below |
| `spec/check --full` with 3 restarts, or 3 terms and 2 restarts | Restored. They pass with 233 and 226 million states. The first needs a memory limit above 8 GB, and took 17 minutes with a hash table of 2^28 slots |
| `OutdatedVoterTest` | As strict. Its steps and assertions are unchanged. It only adds that a voter precedes 0.3.0, which is true of one that runs 0.1.0 |

## Requests for each job

A job makes 2 requests, and the rest are probes. The commit that raised the limit also shortened a host's probe interval from 500 to 100 ms, and tightened the detection
of an isolated cache from 501 to 101 ms. The seeded model gives these requests per job, with one delayed cache:

| Intervals of the first and second node, ms | 2 caches | 6 caches |
|---|---|---|
| 100, 1,000 (the product) | 2.88 | 2.97 |
| 100, 2,000 | 2.80 | 2.87 |
| 150, 1,000 | 2.77 | 2.85 |
| 200, 1,000 | 2.70 | 2.78 |

Only the last meets 2.8. It fails `isolatedNodeRanksBehindASlowOneUntilItReachesItsUpstream` and `overdueProbeStartsTheHedgeEarly`, which bound the reaction to a fault, while
this limit bounds a cost. So the interval stays, and the limits are now 2.89 and 2.98, within 0.02 of the model's results.

A second attempt kept the first node's 100 ms, and gave the second node and the slow ones separate intervals. None met 2.8:

| Intervals of the second node and of slow ones, s | Highest failing figure | Other tests that fail |
|---|---|---|
| 4, 1 | 2.85 | None |
| 20, 1 | 2.82 | `busyHostProbesOnlyItsFirstTwoCachesAndAnApplicationNone` |
| 4, 4 | 2.82 | A host returns to a recovered cache after 25 s, against a limit of 12 s |

## A missed change of the voters

The original schedule cannot return: it grew three voters to five while one was absent, which is the state in which [S8](bug-s8-machine-images.md) loses a land.

Since S8, the stores refuse a fifth voter while one is absent, so the fault stayed at four voters and lost one disk. It still requires that refusal. Then
the target returns while a temporary fifth voter is added, and misses that voter's replacement. It again has a stale membership and lacks lands when
the two other initial voters lose their disks. With `kill` and `wipe`, and with `partition` and `rollback`, one run each passed every validator.

## The stores at the end of a run

A client that fails over does not show a store that differs. `piton sim run` now ends by reading main from each running store, and fails unless all have
the same changeset at the highest sequence.

## A fault on a store every 16 s

The schedule that once failed had been replaced by one that pauses after a damaged disk. These runs have no pause. Each has 12 faults of 1 to 5 s, from
second 4, on the leader or a follower, in the trace `faults` (`--scale 0.01 --hosts 3 --job-rate 10 --duration 200`) without its own faults. Each ran once.

| Stores | Faults | Violations | Longest stall of lands |
|---|---|---|---|
| 3 | corrupt, pause, pause, wipe, corrupt, pause, partition, partition, kill, kill, pause, corrupt | 0 | 1.3 s |
| 5 | corrupt, 12 times | 0 | 1.2 s |

## A lost election

guarantees.md once said "repeated at once, without a backoff", and consensus.md gave 125 to 375 ms. The row describes a mechanism of the failover within
5 s, and "at once" was in contrast to the exponential backoff that [failover.md](failover.md) removed. The random delay is how Raft ends a split vote, and lets
the winner's heartbeat arrive before a loser tries again. So the code stays, and the sentence gives the delay and again promises that it has no backoff.
