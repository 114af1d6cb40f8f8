# consensus-1. One upload over a slow link stops every land

**Found by.** An independent tester of consensus (a model).

**How it showed.** Stores 2+2+1 at 80 ms, with each connection out of the leader's region capped at 1 Mbit/s. After one upload of 4 MiB, every land
got a 503 until the cap was lifted. The leader stayed, and every store was ready.

**Cause.** Two faults. An append had 5 s, whatever its size, and one of 1 MiB needs 8 s there. The timeout closed the connection, so the same entries were
sent forever. And heartbeats, which are small and have their own connection, were the only evidence on which a leader kept its place.

**Fix.**

- A receiver sends an empty response with call id 0 every 250 ms while a frame is incomplete. The timeout of an append or a snapshot read runs from
  the last progress. Responses to later calls do not extend an earlier one. 0.7.0 ignores the frame.
- Each voter's report has its log position, the bytes that it has received, and whether it owes a response. `LinkFaults` hands over when an entry has been uncommitted
  for 1 s, while a quorum without the leader was idle and received under 1 MiB. The successor is a waiting store that can win without the leader's longer log.
- The former leader reports `hasSlowUplink` for 15 s, doubling to 5 minutes. Meanwhile `leader_region` does not bring leadership back, and the store is no successor
  for this reason. That ends the rotation if every link is slow.

| Rejected, by reasoning | Why |
|---|---|
| Timing an append by the sender's writes | Socket buffers take megabytes at once |
| Stepping down after 2 s without a commit | Slow disks on every store, or a leader that is short of CPU with an entry of 8 MiB, would rotate leadership. The journal of handovers has such a run, which needs none |
| A plain step-down | The leader's neighbor has the longest log, would usually win, and has the same link |
| An ordinary transfer | It waits until the successor has every entry: 34 s for that upload |

**Result.** The tester's script: lands succeed 2.0 s after the upload began, including the time of three lands. One run, at a load average of 18.

**Cost.** About 30 bytes in each report. The uncommitted entries are lost, so their writers get an unknown outcome and repeat. A link between 1 MiB/s and the offered
load delays lands without a handover. A follower of 0.7.0 reports none of this, and sends no progress, so the fix holds once a majority is upgraded.

**Tests.** `LinkFaultsClusterTest.followerBehindASlowLinkAcknowledgesALargeEntry`, `leaderWhoseEntriesDoNotArriveHandsOver`, and `LinkFaultsTest`.
The first form of the former passed without the fix: a follower gets the entry from the socket buffers, and only its acknowledgement is lost.
