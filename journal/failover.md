# Failover time

## Problem

With 3 stores, 8 of 34 leader faults missed the 5 s bound, and once there was no leader for 28 s although every recovery gate
was open (journal/independent-check.md). The suspect was the vote timer's backoff. There were three causes, and the
suspect was not the one in the logs. Every figure here is from a shared 32-core machine.

## Cause 1: a leader that has not applied its log

A rerun of store faults (3 stores, one every 6.5 s) had outages of 5 to 17 s. The stores' logs showed almost no failed
election: the terms were consecutive. Instead, the line `leads term=N` came seconds after the election. A wiped or
rolled-back store receives the log quickly, so its gate opens and it can win. It serves nothing until its state machine
has applied that log, on a cold JVM. The same gap made such a store report ready. Real machines showed it too, after a
power loss. Both tests of `ApplyBacklogTest` fail on the earlier code.

| Option | Outcome |
|---|---|
| No candidacy while entries are unapplied | Not built: that store may have the longest log, and then nobody can win |
| SOFAJRaft's leadership transfer | Refused until the term's first entry is applied, which is the wait to avoid |
| Win, replicate, then send `TimeoutNow` to a follower that has applied everything | Chosen. The target has no backlog, so leadership cannot bounce |

A follower is `RECOVERING` until its first read index succeeds. Comparing its applied index with the gate's bound would
not do: the bound can name an entry that is later overwritten.

The first version also fired during a regular transfer, when the state machine does not lead either. `MembershipTest`
caught that.

## Cause 2: split votes and the backoff

With two voters left, any crossing of their pre-votes splits the vote. Each split doubled the vote timer, and a success
did not reset it. Test: 3 replicas in one process, 40 ms on each link, the leader isolated 40 times in a row. One run each,
at load averages of 20 to 100.

| Version | Median | Over 1.5 s | Over 5 s | Maximum | Extra terms |
|---|---|---|---|---|---|
| Backoff up to 16 times | 1.0 s | 17 | 2 | 8.4 s | 18 |
| A candidacy lasts while its votes are in flight | 0.86 s | 5 | 0 | 2.4 s | 22 |
| The same, and the higher id withdraws a crossing pre-vote | 0.80 s | 0 | 0 | 1.2 s | 1 |

The backoff existed for slow disks. Waiting for the votes in flight covers those, for up to 3 s a step; only
`ElectionsTest` checks that, not a slow disk. A first draft waited without a limit for the candidate's own sync. The
library can restart its timer after the requests are sent, which would have kept a candidate forever; that was found by reading.

## Cause 3: machines that stall for longer than the timeouts

This appeared after the first two fixes, at a load average of 200. Five stores had a quorum for 44 s and served nothing:
leader after leader was elected, and stepped down before its first commit. `ElectionTimeout` now doubles and triples both
timeouts while terms are short. With 300 ms on each link, the fixed timeout did not commit five entries under one leader in 40 s;
now the whole test takes 12 s. The factor stops at 3, so that a one-way partition still ends in about 5 s. It therefore
does not cure stalls of several seconds, as seeds 33 and 53 show.

Also changed, from reading alone: a gate whose bound was reached could stay closed for 2 s while it probed a silent peer.

## Random faults

Load: `sim generate --seed 3 --scale 0.02 --hosts 6 --job-rate 6 --merge-rate 8 --traces busy`, about 18 jobs/s. A fault
was due every 7 s and lasted 0.5 to 4 s, without waiting for recovery. Actions were uniform over kill, pause, partition,
wipe, rollback and corrupt. Targets were 50% the leader, 25% a follower, and 25% caches, hosts and regions. No run was repeated.

The time is from the fault until both a read of main and a land that started after it had succeeded. A store counts as down
until its gate opens. If a majority was down at any point in that time, safety required the outage, and the fault is in the
second table. Cells give median / 90th percentile / maximum in seconds, and (faults; those over 5 s).

| Stores | Seed | Code | Load average | Faults | Violations | Leader | Follower | Other targets |
|---|---|---|---|---|---|---|---|---|
| 3 | 31 | Fixes 1, 2 | 60 to 110 | 109 | 0 | 0.8 / 2.5 / 3.4 (33; 0) | 0.3 / 0.8 / 1.0 (22; 0) | 0.3 / 1.0 / 2.0 (30; 0) |
| 5 | 51 | Fixes 1, 2 | 60 to 110 | 110 | 0 | 0.8 / 1.8 / 2.4 (43; 0) | 0.3 / 0.5 / 1.2 (35; 0) | 0.3 / 1.1 / 1.7 (31; 0) |
| 3 | 32 | Fixes 1, 2 | 90 to 210 | 95 | See below | 3.1 / 10.7 / 10.7 (10; 2) | 1.3 / 6.2 / 8.0 (11; 2) | 0.6 / 14.2 / 14.2 (7; 2) |
| 5 | 52 | Fixes 1, 2 | 90 to 210 | 107 | 0 | 1.3 / 3.5 / 5.5 (51; 2) | 0.5 / 1.7 / 35.0 (25; 1) | 0.4 / 11.1 / 31.3 (23; 4) |
| 3 | 33 | All | 70 to 370 | 99 | 0 | 1.3 / 8.0 / 21.3 (28; 3) | 0.5 / 2.3 / 2.3 (16; 0) | 0.4 / 6.3 / 32.2 (19; 2) |
| 5 | 53 | All | 70 to 370 | 102 | 0 | 0.9 / 3.1 / 9.1 (36; 2) | 0.4 / 2.5 / 27.9 (26; 2) | 0.3 / 1.1 / 23.7 (21; 1) |
| 3 | 34 | All | 70 to 130 | 80 | 0 | 0.8 / 3.0 / 3.7 (27; 0) | 0.3 / 0.9 / 0.9 (10; 0) | 0.4 / 0.8 / 1.3 (22; 0) |
| 5 | 54 | All | 70 to 130 | 80 | 0 | 0.9 / 1.6 / 2.2 (34; 0) | 0.3 / 0.7 / 0.9 (23; 0) | 0.4 / 0.9 / 1.5 (23; 0) |

| Stores | Seed | Without a majority: whole outage | After the majority returned |
|---|---|---|---|
| 3 | 31 | 4.9 / 25.5 / 42.2 (24; 11) | 0.4 / 1.8 / 3.2 (24; 0) |
| 5 | 51 | 3.9 / 3.9 / 3.9 (1; 0) | 0.9 / 0.9 / 0.9 (1; 0) |
| 3 | 32 | 21.9 / 59.0 / 70.3 (54; 48) | 3.8 / 7.3 / 16.1 (54; 18) |
| 5 | 52 | 53.6 / 76.6 / 76.6 (8; 5) | 43.6 / 43.6 / 43.6 (8; 4) |
| 3 | 33 | 9.2 / 39.2 / 66.6 (36; 21) | 2.8 / 7.1 / 25.3 (36; 7) |
| 5 | 53 | 29.1 / 62.0 / 73.8 (19; 18) | 5.9 / 31.7 / 31.7 (19; 10) |
| 3 | 34 | 8.2 / 12.7 / 25.3 (21; 12) | 2.1 / 2.5 / 4.3 (21; 0) |
| 5 | 54 | None | None |

Faults after which no read or land ever succeeded have no time; that concerns the end of seed 32.

Restarts took 5 to 20 s on this machine, so faults overlapped far more than their durations suggest. At load averages
above 150, running stores missed each other's 2 s probes. Those rows are evidence of safety, not of speed.

**Seed 32 failed.** Two of its three stores were corrupted within 4 s, and then waited for an operator, as designed
(journal/damaged-store-recovery.md). Main could not be read back, so the checker could not attribute merges with unknown
outcomes, and reported 3,709 violations. To test that explanation, both stores were started empty, main was read from the
recovered cluster and added to the history, and `sim check` ran again: it passed. That audit did not read files back.

## Open

- Leader faults took 2 to 3 s when a survivor had just restarted. A cold JVM on a loaded machine is the guess; it was not confirmed.

The leader with a slow disk and the checker's false violations were fixed later: journal/leader-handover.md.
