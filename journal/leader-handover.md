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
