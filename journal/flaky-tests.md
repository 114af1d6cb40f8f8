# Flaky tests

## Problem

About every second run of `.ci/run` failed in one system test, a different one each time, and the harness deleted the logs.

## Method

A failure now carries the stopped nodes, the last changes of leader and the last warnings, and the logs stay in `target/failed-tests`. With that, tests were repeated on 2 cores beside 5 busy loops,
each in its own session. A script also collected every change of leader from the logs of running tests, which showed changes that no test had caused.

## Causes

| Symptom | Cause | Change | Evidence |
|---|---|---|---|
| `DiskFaultTest` timed out waiting for the handover | The test. The restarted store needed over a second to win its election, so the old leader won the next one, before the disk was filled | `waitForHandover` injects the fault again, at most twice, if the store no longer led when it began. Any other store must hand over | 1 of 6 starved runs failed before, and 0 of 6 after, one of them with an injected loss of leadership. With 3 cores and 2 loops, 0 of 12 had failed |
| Leadership moved just after `cluster up` | **The product.** A leader without a history is not ready, which counts as "disk reads are stalled". It asked its peers, which took until all had the history, and then handed over for that stale reason | The leader checks its reason again after its peers respond | At least 6 of 30 starts before, and none seen after. `LeadershipHandoverTest` fails without it |
| `StoreMembershipTest`: "did not take over leadership" | Its logs are lost. The command ran just after the start, and so could meet either of the above | An earlier change had made a lost election `UNAVAILABLE`, which the client repeats | `LeadershipTransferTest` now loses the successor's requests for votes, and fails without that change |
| `BucketTest` once took over 200 s | Not reproduced. It polled the lag of the store that had led once, and a follower's is 0 | Each poll finds the leader | By reading |
| `ArchiveTest`'s pruning | It asserted while the pass still deleted | It waits for that deletion too | 1 of 4 before, 0 of 45 after |
| `LargeContentTest`: a 503 | Two elections during one land, at a load average of 220 on 20 cores | None in the test | The only failure of 639 cases at a load of 70 to 220 |
| `SimulatorFaultsTest`: a store was dead | **The product**: [a damaged blame table](damaged-store-recovery.md#a-damaged-blame-table-stopped-the-store) | That read is gone. A simulation's failure now has the node's exit code and last lines, and keeps the logs | 1 of 5 runs of `.ci/run`; every time with aimed damage |
| `ReplicationTest`, `MembershipTest`: "Leader stepped down", or a refusal that only the first leader was set up to give | An election timeout of 300 ms, at a load average over 100 on 20 cores | Four tests that need one leader, and test no timeout, use 3 s | 3 of 328 cases. Others still depend on the cores that `scripts/test` reserves for them |
| `RaftClusterTest`: the emptied store was not ready in 30 s | With a threshold of 64 KiB, the leader saves two snapshots while a starved store installs one, so that store needs [another](raft-library.md), until one install is quick enough | None. The leader could postpone its saves during a transfer, but that changes the bound of the log and the return of space | At a load average near 150 it failed once. In 8 timed repetitions, a cold JVM took 37 s and over a dozen snapshots, and the others 3 to 5 s |
| `StoreOutageTest`: a 503 after 10.4 s instead of 10 | At a load average of 233, its 600 requests took over 4 s to reach the host's handlers. Each that the host logged then ended within 8.03 s | None, since it asserts a promised time | It passed in the 8 previous runs of `.ci/run` |

Three more races were found by reading: `NodeLifecycleTest` copied the directory of a running store, faults could precede a new store's record that its log is complete,
and `RaftCluster` could choose one port twice. Two assertions named a metric that does not exist, and so always held.

Wrong guesses: in the disk test, free space never rose or ran out, and a successor was always eligible. Ports are safe, since clusters claim blocks outside the ephemeral range.
Every signal to a node checks its start time, so a reused pid does not explain the host that once vanished from `MaskedWorkspaceTest`. That and the timeout of `BackupTest` did not recur.

## Where the CPU went

The JVMs of 15 minutes of one run, sampled from `/proc` each second:

| Process | Count | CPU, s | Share of the JIT compilers |
|---|---|---|---|
| Stores | 428 | 4,404 | 32% |
| Central and region caches | 324 | 2,893 | 35% |
| JVMs of module tests | 77 | 1,844 | 30% |
| Hosts | 188 | 1,019 | 34% |
| `cluster up` | 118 | 529 | 42% |
| All | | 13,298 | |

Nodes without the AOT cache were 3% of it, and hosts warm up only on one core. The cost is the first seconds of a thousand JVMs. CPU seconds of one cluster of 6 nodes, one run each on a loaded machine:

| JVM options | Until ready | 150 lands |
|---|---|---|
| Default | 31.9 | 21.5 |
| 4 processors | 25.6 | 20.8 |
| 4 processors, no replay of the AOT profiles | 24.2 | 24.8 |
| The launcher's options for few cores | 28.5 | 15.8 |
| **Both 4 processors and those options** | 22.4 | 13.7 |
| 4 processors, C1 alone | 19.0 | 13.9 |

C1 alone has no intrinsics for SHA-256 and AES-GCM, and no release runs so. The chosen options are those of a small machine. Tests of heavy loads, the simulations and the contract keep the defaults,
so C2's code is still tested. Over most of the suite, a store then took 8.0 s instead of 10.3, and a cache 6.7 instead of 8.9.

## Scheduling

Many tests assert a promised time, or need one leader for a few seconds. They cannot be made independent of the CPU without being loosened, so they must get it.

| Before | Now |
|---|---|
| Linux shares the CPU among sessions. Each node had one, while all test JVMs and their commands shared one | Each JVM of system tests starts a session |
| 8 JVMs on 24 cores | 5, and one for the simulations |
| Most simulations ran at once, at the start, beside the lint and the packaging | They run in turn |
| 12 JVMs of module tests, with election timeouts of 300 ms, shared the other 8 cores with the lint and the packaging | 6 have those cores to themselves |

Private cores for each JVM were considered, and not tried: a cluster's start would then be slower than its share of a pool makes it.

## Leaks

Commands that a test never closed left their output in `/tmp`, and commands without `XDG_RUNTIME_DIR` left daemons, which all JVMs shared. Each class now has one directory for both.
Closing a directory kills the processes whose command line names it, and whatever a class leaves open is closed after it.
