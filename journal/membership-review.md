# Independent check of the membership and writeback fixes

A model that wrote none of the fixes read their diffs and `spec/membership.pml`, and ran scenarios of its own against real stores.
**The checked commit is `aae4344a`**; the same 38 scenarios also passed at `709eee21`. The machine was shared, at load averages of 25 to 200 on 32 cores, and no build had its AOT caches, so times are pessimistic.
[The fix](membership-changes.md) and [the simulator's new faults](simulator-faults.md) have their own entries.

## Findings

| # | Found in | Finding | Outcome |
|---|---|---|---|
| 1 | `061de16a` | **Acknowledged lands were lost with one of three disks.** Store 3 had been a voter before. While store 2 was dead, 3 was added again and 0 removed. Then 1 was wiped and 3 stopped. Once 0 started empty, or was truthfully declared lost, main was at 48 after 184 had been acknowledged. The gate did not await a store that it had recorded as removed | Narrowed by `ab8e01f6` |
| 2 | `ab8e01f6` | The same loss, with 0 and 1 on older copies of their disks | Fixed by `1c61663c`, which deletes the exemption and its file |
| 3 | `061de16a` | After a restart of all voters, a configured store that never ran, or was removed, blocks the election. `acaddf0` elected a leader | The price of the fix: documented, logged, and an upgrade step. Lands resumed 1.1 and 2.0 s after the files changed |
| 4 | `061de16a`, by reading | Going from two voters to one had no leader for good if only the removed voter stored the last entry | Fixed by `d43a8f27` |
| 5 | `d43a8f27`, by reading | That fix reads the log outside the node's lock, and then waives the comparison of logs. A store that is added again with its disk, and acknowledges the change and a land in between, could vote for a log without that land | Not reproduced. Fixed by `c0c957ea` |
| 6 | `acaddf0` too | A voter whose log and configuration name no current voter stays `RECOVERING` | It recovers with a current configuration |

If the disks and the configuration files of all old voters are rolled back together, no rule can tell them from the old cluster. That limit is documented.

**Why the model missed finding 1.** For stores that are added again it had assumed that removed stores count toward the minority that may lose data, which is stronger than the documented
guarantee. With the documented assumption Spin found the loss after 168,035 states. Its liveness check had likewise excused the state of finding 4. Both faults were in a model's exceptions, not in its rules.

The first in-process test of finding 1 passed against the faulty code. Past voters were recorded by polling, and the test added and removed the store between two polls.

## Aimed scenarios

A Python driver, which is not in the repository, ran up to 7 stores with a proxy on each Raft link. Three clients read main and landed throughout. It checked that main never moved back or forked, and that the
final log held every answer. Each scenario ran once for each build.

| Scenario | `acaddf0` | `aae4344a` |
|---|---|---|
| 3 voters grow to 5 while one is dead, cut off or has a hung disk; the other two are wiped or rolled back (4 variants) | Loss | Passed |
| The same, and only the absent voter has the new configuration | Loss | Passed |
| Two former voters are added again | Loss | Passed |
| A replacement under a new or a former name; the removed store starts empty, starts on an old copy, or is declared lost (4) | Loss | Passed |
| The leader dies as a voter returns that missed a replacement: with a stale or current configuration, with 5 voters, knowing no other voter, or as the former leader (5) | No leader in 20 s | Lands after 1.0 to 1.1 s, and once 3.1 s |
| All voters are replaced and the old machines start again; a store that missed its removal keeps running; a voter that knows no current voter restarts; a hung voter during a replacement (4) | Passed | Passed |
| The leader dies during an addition (3 seeds); random missed changes, then a minority loses data (8 seeds); 12 removals and additions while the leader is cut off; a rolling upgrade with an addition; the reload of finding 3 | Not run | Passed |
| Syncs fail on all stores, then power is lost: with or without a later land, over two restarts, or three times under load (4) | The cluster does not start | Passed |
| Syncs fail on the entry of a membership change | Not run | Passed |
| Syncs fail while a wiped store catches up, downloads a snapshot, or flushes at SIGTERM (3) | Passed, so they show nothing about the fix | Passed at `099f0482` |

Reading `8db9f81b` found no fault. Only a log's last write can be unconfirmed, because a failed write stops the replica and recovery syncs before any append. The injection cannot lose an overwrite or a directory
entry, so the fixes for those were only read. No real power loss or device was used.

The authors' `MissedMembershipChangeTest` now covers findings 1 and 2. Their change to `MembershipTest`, which now expects the wait of finding 3, was read too.

## More searches of the model

`spec/check` always adds a store first. These start with a removal, in a copy whose waiver for a removed voter also covers the first change. None found an error.

| Voters | Terms | Restarts | States |
|---|---|---|---|
| 4, 3, and the same store again | 2; 3 | 2; 1 | 1.6 million; 3.4 million |
| 3, 2, and the same store again; or a new one | 3 | 2 | 0.8 million; 2.1 million |
| 4, 3, 2 | 3 | 1 | 0.5 million |
| With the election checks: 4, 3, 4; and 3, 2, 1 | 2; 3 | 1; 0 | 194,001; 839 |

## Random schedules

```sh
piton sim generate load --seed 1 --scale 0.01
piton sim generate load --repository load/repo.git --seed SEED --hosts 6 --job-rate 5 --traces faults --duration 240
piton sim run --repository load/repo.git --trace load/faults.jsonl --stores 3 --centrals 1 --region-caches 1 --warm-up 1
```

A disk then hung for up to 9 s, and from `5e8f82a5` on for up to 7 s. A fault whose target was still held by the previous one was skipped, and is not counted. With one cache in each tier, a cache's fault causes errors too.

| Build | Seed | Stores | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|
| `099f0482` | 5; 8 | 5; 3 | 14; 15 | 4,354; 4,437 | 166; 357 | 0 |
| `615a48ef` | 6 | 5 | 12 | 4,418 | 353 | 0 |
| `615a48ef` | 2 | 3 | 4 | 4,324 | 296 | **3,675**, of which 324 `durability` |
| `09a8d3c2` | 1; 2; 11 | 5; 3; 3 | 10; 5; 7 | 4,420; 4,324; 4,407 | 525; 537; 577 | 0 |
| `524a4606` | 4; 10 | 5; 3 | 14; 16 | 4,415; 4,384 | 403; 229 | 0 |
| `709eee21` | 12 | 5 | 13 | 4,314 | 672 | 0 |
| `5e8f82a5` | 2 | 3 | 6 | 4,324 | 67 | 0 |

Seed 2 met finding 1 by itself. Its second run skipped the fault that makes the store a former voter, so it proves nothing about the fix; the third had every fault. A trace that adds the same store twice, with 2,725 jobs, passed at `709eee21` and `aae4344a`.
