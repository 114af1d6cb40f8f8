# Tests and timeouts on a starved machine

## Problem

`StoreMemoryTest.concurrentLandsOfLargeDraftAreAdmittedByTheirSize` got two 503s among 48 lands, at a load average of 60 to 100. It passed on a quiet machine.

## Method

`taskset` confines the test and its nodes to 2 or 3 cores, beside 5 or 6 busy loops. Each loop has its own session, because Linux shares the CPU by session and each node has one. A process then gets about 0.3 cores.

With only the store confined, 32 of the 48 lands got "the request made no progress before its deadline". 32 is 48 less the 16 readers of `LandWeigher`.

## Cause

A land had two deadlines. The store gives a large land 10 s or more, but the request kept its 8 s from arrival, and `DraftStack.readStack` checks that one. A land that waited for a reader, weighed 15 MB of paths and
waited 5 s for its turn was admitted with nothing left. Garbage collection, Git ids and the leader's watchdogs were wrong guesses.

| Change | Effect |
|---|---|
| A large write's timeout starts at its admission, for the request too | The 503 above |
| A land whose deadline expires before it is weighed gets a 429, also when it waits for a reader | That rejection was swallowed, and the draft weighed again |
| Weighing stops once a stack is large | 2.5 MB of paths for each land instead of 15 |
| A land's read index waits until the land's deadline while the store leads | By reading: 3 s was a second source of 503s. Not observed |

`LandDeadlineTest` fails without the first two.

## Other tests

| Test | Under starvation | Change |
|---|---|---|
| `StoreMemoryTest.unreadConflictsAreChargedAndReadOnesAreComplete` | A 503: a conflict of 15 MB is decoded and encoded at four tiers, in 0.4 s when quiet and over 8 s here | Long paths are compared and measured with vectorized operations. The loops over their characters were 27% of the store's CPU and about 18% of a cache's |
| `LargeContentTest.changeWithTheLargestFileCountLands` | `show` waited 3 s for the optional Git id, and its required reads then had 4 s | It reads the files first |
| `ReplicationTest` | The leader stepped down during one entry of the largest size, in 2 of 2 runs | The test was wrong: three cases need one leader throughout, with an election timeout of 300 ms. They now use 3 s. The timeout that was once seen at a load of 290 did not recur |
| `MissedMembershipChangeTest` | Passed here, but its leader stepped down in a whole run at a load of 240 | The same flaw. The tests' election timeout is now 1 s, and their waits scale with it. Those that tolerate any change of leader keep 300 ms |
| `StoreOutageTest` | A 503 after 11.2 s, where 10 are promised, in that run | The test timed its own client, which also carried 600 other requests. With only its JVM starved, that client saw 9.7 s and plain sockets 7.3 to 7.6. It now uses the sockets, with the same limit |
| `RaftClusterTest` | 500 lands took over 30 s | `Conditions` waits 90 s, as the system tests do |
| `RegionFaultsTest` | No violation, but 17% of the jobs got a result where 50% must | None: a trace runs in real time, here on 11 nodes. Unconfined at a load of 67 to 99, 94% did |

[A review](refs-and-workspace-check.md) reverted the longer timeouts, except that of `MissedMembershipChangeTest`.

These passed unchanged: `RollingUpgradeTest` (597 s), `RegionMigrationTest`, `RequestMemoryTest`, `HostedMemoryTest`, `OverloadTest`, `DeepPathTest`, `WriteRoundTripsTest`, `SlowDiskTest`, and 18 other classes of `consensus`. Each ran once.
