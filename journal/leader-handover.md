# A leader with a wrong clock or a slow disk

## Problem

On real machines (journal/real-machine-faults.md) a leader 40 days ahead answered a false 401 to 82 lands, and one at 10 IOPS
delayed a land by 24.7 s. Both kept sending heartbeats, so Raft kept them. Reading the code showed two more effects of the clock:
such a leader would delete unreferenced uploads before their 7 days, and date changesets 40 days ahead. Nothing orders changesets
by time, so those dates were wrong but broke no later land. Every figure below is from a shared 32-core machine.

## The clock

| Option | Outcome |
|---|---|
| Compare clocks periodically, and set a flag | Not built: the false 401s would continue until the next comparison |
| A skewed store answers 503 to tokens that have expired by its clock | Not built: its status and metrics, which report the skew, need a token too |
| Advance each peer's sample with the monotonic clock, and use the majority's time | Chosen. A local step is detected on the next request, and the token gets the right verdict |

The samples come with the recovery gate's probes, which already run every 2 s. A 503 remains for an expiry that no majority can
confirm. The leader still hands over, because TLS checks certificates by the local clock. `ClockSkewTest` steps the leader by
40 days with libfaketime while it lands with a token of one hour.

## The disk

The signal is the age of the oldest committed entry that is not yet synced and applied locally. The duration of single writes
would miss a queue of many moderately slow ones. A stalled leader stops the load, after which slow followers catch up and look
healthy, so they are judged by their peak over 10 s.

Three stores, one client landing serially through a host, and a preloaded library that adds 3 s to each sync. One run, at `bf6c413`:

| Slow stores | Seconds | Lands | Slowest land | Errors | Handovers |
|---|---|---|---|---|---|
| The leader, three times | 8 each | 174, 192, 218 | 0.12, 0.12, 0.04 s | 0 | 1 each |
| All | 25 | 9 | 3.02 s | 0 | 0 |

Slow syncs alone delay no land, since the followers form the majority; they are the early sign of a disk that later stalls
applies. The run at 10 IOPS was not repeated. A stalled apply is tested only in `ApplyBacklogTest` and `LeaderChangeTest`.

The first version missed that the state machine's `onLeaderStop` queues behind a stalled apply: the old leader would have refused
lands instead of forwarding them. That was found by reading.

## The checker without a final read of main

A merge with an unknown outcome leaves a gap in the model, and later answers then differ from it. The checker now compares content
only up to the first gap. To test it, a passing history of 396 merges, with stacks, watches and faults, had its final read removed
and some acknowledgements changed to unknown. The run fails with "main could not be read" in every case.

| Acknowledgements changed | Violations before | After |
|---|---|---|
| Every 40th | 365 | 0 |
| Every 7th | 984 | 0 |

## The thresholds of 0.7.0

Elections use pre-vote; if two cross, the higher id withdraws. So that machines that stall can keep a leader, the election and step-down timeouts double after
four terms in quick succession that are no handovers, and triple after five. They return within 25 s of a stable term.

A new leader serves nothing until it has applied its whole log. If that takes over 200 ms, it hands
leadership to a follower that has.
A follower with more than 16 committed entries to apply delays each acknowledgement until it has caught up, for at most a
second. Main therefore moves no faster than a majority applies it. A slower minority delays no land: it rejects entries at the memory limit, and its reads
of main fail until it has caught up. A log write of 250 ms or more logs a warning.

A slow disk causes a handover at most once in 30 s, and only if a majority of the voters, not counting the leader, has lagged less than 1 s throughout the last 10 s.

Every store also measures its round trip to each voter every 100 ms, or every second as a follower within 10 ms of a quorum. Two more rules use that, and choose among the stores that have none of those reasons:

| Reason | Condition |
|---|---|
| Slow network | For 400 ms, another store has reached a quorum in under half of the leader's time, and 100 ms sooner. Not within 2 s of 1 MiB in flight, and with a backoff from 5 s to 5 minutes. If the leader hears no quorum, neither limit applies, and it tells that store to start an election; otherwise it considers only stores that it hears |
| `leader_region` | The leader is elsewhere, and a store there has been healthy and not that slow for 5 s. Not during an upload or a change of voters |

A read of the log or of a snapshot that hangs also blocks a transfer. After 2 s of it the leader sends no more heartbeats, and its followers elect another.

A transfer stops proposals, so the leader first probes its successor, which has 2 s to report an open gate and every
committed entry. A transfer cancels a new voter's catch-up.

Every replica samples its peers' clocks with a probe every 2 s, and keeps a sample for 10 s. Samples advance with the
monotonic clock, so a step of the local clock is detected at once. `clock_skew_millis` is 0 within the bound, and null if no
majority agrees. A store subtracts it from its clock for the expiry of tokens, the times of changesets and the age of uploads.
Without an agreement, an upload gets the latest clock of a majority, so that it is never collected early.
