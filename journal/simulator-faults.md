# Membership changes, disk faults and containers in the simulator

## Problem

414,000 operations under random faults broke nothing, yet three aimed scenarios lost lands or stopped main. The schedules had no
membership change and no failing disk, so no seed could reach those faults. Jobs also shared one daemon, which a CI job in a container does not.

## Membership: one compound fault

| Option | Result |
|---|---|
| `add-store` and `remove-store` as separate actions | Not built. The loss needs five steps in order, and independent draws would also exceed the guarantees, which makes a failure meaningless |
| `change-voters`: an absence, the changes, a second fault, and a return to the initial voters | Chosen. Each draw is within the guarantees, and later faults find the cluster that they expect |

The return to the initial voters was meant as clean-up. It reuses names and starts removed stores with empty disks, and that
found a loss in the first version of the fix; see [the review](membership-review.md). The fault took 31 to 51 s at load averages near 100, so the next one is due after 60 s.

## Disks: a preloaded library

Device-mapper targets need root and a loop device for each node, and a process that waits on a hung device cannot be killed. Neither they nor FUSE were built.
The library needs no privilege. It records writes and syncs, and the simulator zeroes what Linux would not have written.
It does not model lost overwrites, directory entries or `mmap`, so it cannot test the term file.

## Can they detect the faults?

The new simulator with the nodes of `acaddf0`, and with those of `615a48ef`; 3 stores, one run each:

| Fault | `acaddf0` | `615a48ef` |
|---|---|---|
| `change-voters`: kill, add 2, wipe | 287 `durability` violations | None |
| `change-voters`: partition, add 1, remove 1, kill | No leader in 10 s | Lands stalled for 1.9 s |
| `fail-writeback` of `region:0` | All three logs damaged; main never returned | Passed |

## Containers

`unshare(1)` needs a shell and a `mount` process for each mount, on a core that the job shares. A static helper makes the system calls itself.
With three bind mounts, `/bin/true` took 3.7 to 4.0 ms of CPU time in it and 1.5 to 1.6 ms without (medians of three alternating rounds of 200, on a
heavily loaded virtual machine; wall times were too noisy to use). Nice does not hide system time from `/proc/stat`, so `sim replay` reads the
exited helper's CPU clock and subtracts it. The cost stays in the job's latency. Creating containers ahead of time would remove it, and was not built.

## A missing history

Without one machine's history the model lacks that machine's merges, and every later read differed from it. The model now ends at the first
changeset that nobody sent. The first version still reported such reads as coming from the future, because the window of possible tips counted only known sends.

## The details of three faults in 0.7.0

| Action | Effect |
|---|---|
| `fail-writeback` | Every sync fails, and its appended bytes stay only in the page cache, as on Linux. Then the node restarts, serves for 2 s and loses power, which zeroes those bytes unless it has written their pages again |
| `freeze` | As `pause`, and the node's `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW` do not count that time, as on a suspended machine |

The two disk faults preload `libexec/piton-disk-faults.so` into every node. They do not affect the hosts of `--jobs sdk`, which have no disk.
The two clock faults preload `libexec/piton-clock-faults.so`. On a `host:N` they need `--jobs process` or `container`; in a `region:R`,
`freeze` only pauses the hosts of `--jobs sdk`. A relative timeout, such as that of `epoll_wait`, still runs during a freeze.
Generated traces contain neither of these two actions.

A `change-voters` fault has four steps:

```json
{"at_ms":9000,"op":"fault","action":"change-voters","target":"store-follower","absence":"kill","add":1,"remove":0,"aftermath":"wipe","duration_ms":2000}
```

1. The target is killed or cut off, as `absence` says: `kill` or `partition`.
2. `add` new stores become voters, and `remove` of the oldest other voters are removed, alternately: 0 to 2 of each.
   An addition that would make the number of voters odd must be refused by the stores, or the fault fails. The target then returns
   while a temporary voter is added, and misses its replacement by the new store. Every voter's
   configuration follows. Merges land for `duration_ms`.
3. The target returns, as the `aftermath` hits the others:
   - `kill`: the leader is down for `duration_ms`. After a partition, the report warns if the rest elect no leader in 10 s.
   - `wipe` or `rollback`: all other voters stop. The largest minority of the voters restarts with empty or old disks, and the rest follow 4 s after those listen.
4. The initial voters are restored.

The fault holds every store throughout, and is skipped if another fault holds one.
