# A read of main in one round trip from every region

## Problem

With the stores spread 2+2+1, release 0.6.0 lost nothing when a region failed, but a checkout outside the leader's region went from 96 to 176 ms. A central cache
asked the leader (80 ms), which asked a majority (80 ms). Asking a follower was no faster, since it forwards to the leader.

## Options

| Option | Round trips | Decision |
|---|---|---|
| Leases, or the withdrawn [local reads](local-reads.md) | 0 | No: a suspended machine returns a stale main |
| Read the last index of a majority, with no leader | 1, and up to 1 more while that entry commits | Not built: at 5 lands/s a third of the reads would wait |
| The follower asks the leader for its commit index and every voter for its term, at once | 1 | Built |

The argument: if a quorum reports no term after the leader's, no later leader was elected before the read began.

## What the models showed

The read was added to the two existing Spin models rather than given its own, so that it meets the real rules of the gate. The reader knows only what responses tell it.

| Rule removed | Counterexample after |
|---|---|
| The quorum | 888 states |
| The leader has committed in its term | 621 |
| Only an open gate responds: a rolled-back voter reports an old term | 172,608 |
| The quorum is of the leader's configuration, not the reader's | 62,399 |
| Each response carries the table of newest processes | 2,223, with five voters |

The last rule was not in the first design, which only said that a current process must respond. In Raft's own read the leader counts, and a replacement always registers with the leader. Here a follower
counts, and with five voters it can be the one that the registration missed: it, the old leader and the old process form a quorum, while the new process elects another leader with the other two. With three voters the
registration reaches everyone, so the existing runs could not show it. With all rules, five voters and a replacement are safe in 60,511 states of restricted runs, and growth to five voters in 4.4 million.

## Details that matter

- SOFAJRaft's public commit index is that of its apply thread. A follower can have applied more, so a read from it could go back. `CommitState` reads the ballot box.
- A store of 0.6.0 closes a connection on an unknown message type, and that connection carries the heartbeats. The handshake therefore says which types a process accepts. The release in a probe would
  be stale for 2 s after a downgrade. In a mixed cluster under load, reads took two round trips until the leader and a quorum had the new release, and 7,344 recorded requests broke no promise.
- The leader tells a follower of a commit only after that follower's acknowledgement. For a follower that is further away than the quorum, that is later than the read's response, so the follower commits through the index itself. This gain
  is by reasoning; it was not measured alone.
- The leader still uses Raft's own read, and is still first among equally near stores, so one region runs the old path.

## Results

Proxies add 80 ms. Medians in ms over three alternating runs of each, on a machine at load averages of 20 to 48, with JVMs limited to C1.

| Layout and client | 0.6.0: read; checkout | Now |
|---|---|---|
| 2+2+1, another region than the leader's | 173–184; 175–194 | 94–115; 97–132 |
| 2+2+1, the leader's region | 92–102; 95–114 | 94–111; 97–117 |
| One region, a remote client | 92–104; 95–110 | 95–104; 98–112 |
| One region, a local client | 12–19; 17–28 | 13–20; 17–23 |

The high ends are runs with a burst of other load. Neither the read nor the routing gains anything alone: without the routing no follower is asked, and without the read a follower takes two round trips.
The routing alone moves the feed and the fetches: traffic between regions fell from 659–697 to 509–535 kB/s. It also removed the wait of `piton commit` that a land lacks. At a round trip of 200 ms, a commit outside the leader's region went
from 590 to 440 ms, against 440 to 460 for a land; the likely cause is the region cache's load of the draft's trees, which came from the distant leader.

With round trips of 40, 90 and 140 ms, a read takes the round trip to the leader: 47, 48 and 148 ms in the three regions. The trade-off between the layouts on the simulator's traffic is in
[performance](../docs/performance.md#stores-in-three-regions): the stores' old region pays 75 ms for each read, and every land 80 ms. 2+2+1 is recommended because the other layout loses lands with its region.
