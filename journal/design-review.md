# Design review

A model that wrote none of the code followed a checkout and a land through it, ran the README and the docs on a fresh clone, and
ran CI on two cores. The machine was shared, at a load average of 30 to 160 on 32 cores, so no time here is a benchmark.

## Defects

| Defect | How it showed | Change |
|---|---|---|
| A JSON change whose inline content took over 8 s to reach the stores failed on every attempt | `LargeContentTest` on two cores | [The upload restarts the deadline](request-deadline.md#uploads-of-inline-content) |
| Flight Recorder on a store wrote dump files every second into the working directory | The JVM samples a thread with SIGUSR2, whose handler SOFAJRaft replaces | `SuspendSignal` restores the JVM's handler; `ProfilingTest` |
| The architecture page put the idempotency check and the history lookup in `Sequencer`, and omitted `LeaderLander` | Following a land | Rewritten as one table for each path |

The dumps first looked like a harmless diagnostic, which removing the library's service file would have ended. That would have left
its handler in place of the JVM's. A store's Flight Recorder profile from before this change should not be trusted.

## Structure

| Finding | Change |
|---|---|
| Recursive deletion was written six times, the sync of a path and the attempt to lock a file three times each | The module `io`. No existing module could hold them: `consensus` depends on none, and `model` does no I/O |
| The root packages of `cli`, `consensus` and `workspace` each formed a cycle with their subpackages | Six classes and two factory methods moved; `ModuleDependencyTest` forbids a cycle |
| The launcher and the daemon relayed standard input, which no command reads; two unused methods | Removed |
| About 100 lines had an everyday word for a technical term | Replaced. The first pass replaced substrings and damaged two comments |

These were left, because each pair differs in what it must guarantee:

- Three rename detectors. The import must pick Git's source, a rebase must refuse a tie, and a workspace reads local files.
- Several ways to wait for a future, each with its own exception for an interrupt.
- `BlobId`, `TreeId` and `ChangesetId`, which are equal records so that the compiler keeps them apart.
- The checker's and the in-memory repository's copies of the conflict rule, which are independent on purpose.

No code path is behind a switch. `--log-requests` is off because a line has about 400 bytes (459 on average for lands and errors), which at
5,500 jobs/s and several requests a job would be megabytes a second. `raft.lost_stores` is [an operator's override](recovery-gate.md).

## Looked for and not found

2,400 requests and commands were aborted or made to fail against a local cluster: archives, patches, watches, uploads, lands,
backups and killed checkouts. Between the first half and the second, no process gained a descriptor, and none more than four threads.
No slot, memory reservation, checkpoint or staging directory remained. Every option, metric, alert, class and link in the docs exists.

## Fixtures

The fixture had a data directory and a backup. It now also has a Raft snapshot with the log after it, learned addresses, a
deployment with its keys, and workspaces with a pending land and an interrupted update: 126 KiB in all. A store saves a snapshot only after
128 MiB of log, so the fixture takes the one that a restore writes through the same code. Certificates expire after a year, so the test
reads and renews the fixture's, and serves its data under new ones.
The build at `fcc45b1` opens all of it.

## CI

| Run | Cores, shared with other load | Commit | Time | Result |
|---|---|---|---|---|
| `.ci/run` | 2 | `404ceb2` | 47 min, without the packaging test and the API check | The deadline defect above, and `SimulatorTest` under faults |
| `.ci/run` | 2 | `8f0cb75` | 47 min | Passed |
| `scripts/test`, 3 JVMs | 14 | `ad487eb` | Stopped at the module `store` | `LargeLandTest` timed out |
| `scripts/test`, 3 JVMs | 14 | `fcc45b1` | 18.5 min | Passed, 918 tests with the skipped ones |

`SimulatorTest` had 8 violations, with about 40 runnable threads on its two cores, and did not print which. It does now. Three repeats
at a load average of 160 failed too; their examples were watches that never reached the tip, and none showed a wrong answer or a loss. The test is
unchanged, and passed in both later runs.

`LargeLandTest` holds a land in its scope check with a busy loop, which took 4 s of the land's 8 s timeout. The loop is now a fifth as
long. With its bug put back the test still fails 3 of 3 times, which a second model confirmed.

Tests now run in one JVM for every 5 cores. Before, unit tests had one JVM and system tests one for every 10 cores. The gain was not
measured, since no idle machine was free. `SimulatorTest`, with 404 of the system tests' 1,788 s, bounds it.
