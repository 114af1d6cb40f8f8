# Faults and operations on real machines

## Problem

The simulator's faults run on one machine. Its SIGKILL keeps unsynced writes, its proxies resume the moment a partition
ends, and its nodes share one clock and one disk. Nobody had followed the operations pages either. This check was made
without having written the code, from README.md and docs/ alone.

## Setup

16 virtual machines of 2 cores in 3 regions, 80 ms apart, joined by user-space tunnels that use the machines' own cores:
5 stores and 2 central caches in region 0, region caches and hosts as 1 + 2 + 1, and an operator's machine. Processors
differ by up to a factor of 2. A power loss drops the unsynced writes of the data directory. The machines have no systemd,
so a loop restarted nodes as the unit does, and the units themselves were not run.

- **Load.** `sim generate --seed 7 --scale 0.1 --hosts 6 --job-rate 15 --merge-rate 15 --traces busy`: 41 jobs/s, 15 of them
  merges, with reads as real processes. Most caches had 4 or 8 MiB of memory, so that they read their disks.
- **Uploads.** A separate client put a random 512 KiB blob twice a second, which forced snapshots. It read each acknowledged
  one back from every store after runs 3, 4 and 5.
- **Checks.** `sim check --clock-error 100`, and a probe of each store's and shared cache's status every 100 ms.

| Run | Build | Seconds | Faults | Jobs | Violations |
|---|---|---|---|---|---|
| 1 | `1f240f8` | 560 | 42, drawn with seed 1, 3 to 9 s apart | 22,847 | 0 |
| 2 | The same cluster | 560 | 24, aimed at leaders, disks and clocks | 22,847 | 0 |
| 3 | The same cluster | 300 | 4, and two backups | 12,099 | 17 of `explicit-failure` |
| 4 | `dc39651` | 300 | 11, and a store removed and added | 12,099 | 0 |
| 5 | `06ec68d` with the fix of finding 1 | 130 | 7 | 5,265 | 82 of `explicit-failure` |

No run lost a write or gave a wrong answer, and none of the 2,832 acknowledged uploads was missing or altered. One store
restarted during run 4's read-back and was checked for only 314 of 442. All 99 violations are the false 401 below.

## Recovery times

One value per fault, in seconds: the slowest answered job in any region that was due between this fault and the next. Without
a fault these are about 0.2 and 0.5 s. Refused jobs count only as errors, so read the two columns together with the last.
A faulted cache was not always the one that its clients were using.

| Fault | Run | Read of main | Merge | Errors |
|---|---|---|---|---|
| Power loss, a region's only cache | 1 1 | 10.0 8.9 | 8.1 8.1 | 6 7 |
| Power loss, all five stores | 1 2 4 5 | 0.1 2.8 8.7 8.6 | 14.3 13.2 15.4 9.6 | 167 174 59 5 |
| Power loss, central cache | 1 1 1 1 1 | 1.0 0.3 0.3 0.4 1.3 | 0.7 0.8 1.0 0.4 1.0 | 0 |
| Power loss, follower | 1 1 1 1 1 | 0.4 0.8 0.3 0.2 0.2 | 0.7 0.8 0.3 0.3 0.7 | 0 |
| Power loss, leader | 1 1 2 2 4 5 | 0.8 1.1 0.6 1.4 0.6 0.6 | 1.2 1.4 0.9 0.8 0.5 0.8 | 0 |
| Power loss, leader and a follower | 2 | 1.0 | 0.8 | 0 |
| Power loss, one of two region caches | 1 | 0.3 | 0.9 | 0 |
| Pause, central cache | 1 1 1 | 0.7 1.2 3.9 | 0.5 0.9 2.9 | 0 |
| Pause, follower | 1 | 0.2 | 0.3 | 0 |
| Pause, leader | 1 1 1 4 | 1.5 1.7 0.9 0.6 | 1.1 4.2 1.4 1.5 | 0 |
| Pause, region cache | 1 1 1 1 | 0.4 0.5 0.3 0.3 | 0.6 0.6 0.4 0.7 | 0 |
| Partition of one or two followers, some one-way | 1 1 1 1 | 0.6 0.3 0.2 0.2 | 0.3 3.9 0.9 1.3 | 0 |
| Partition of the leader and a follower while a third store restarts | 1 | 6.7 | 8.1 | 7 |
| Partition of the leader, some one-way | 1 1 2 2 2 4 | 0.9 0.7 0.8 1.3 0.7 1.0 | 0.7 0.7 0.7 3.1 3.1 3.3 | 0 |
| Region cut off, 6 s | 1 1 1 4 4 5 | 7.2 7.6 7.6 7.6 7.7 7.2 | 7.3 7.1 7.1 6.8 6.2 6.7 | 0 0 33 0 0 0 |
| Region receives nothing while the stores restart | 1 | 1.0 | 8.4 | 90 |
| Region receives nothing, 6 s | 1 1 1 1 4 | 7.8 7.7 7.4 7.6 7.6 | 7.3 6.9 6.7 7.4 6.1 | 4 41 0 6 0 |
| Stores cut off from the central caches, 14 s | 2 4 | 0.7 9.1 | 16.5 15.5 | 324 147 |
| SIGTERM, leader | 5 | 0.2 | 0.8 | 0 |
| Machine of a region cache destroyed and replaced | 3 | 0.4 | 0.9 | 0 |
| Machine of the leader destroyed and replaced | 3 | 0.7 | 0.9 | 0 |
| Slow disk, follower | 2 | 1.2 | 0.6 | 0 |
| Slow disk, leader | 2 3 4 | 0.2 0.3 0.2 | 0.7 0.6 24.7 | 0 0 10 |
| Full disk, both central caches and a restarting region cache | 2 | 0.3 | 0.9 | 0 |
| Full disk, follower | 2 4 | 0.3 0.3 | 0.7 0.8 | 0 |
| Full disk, leader | 2 4 | 0.2 0.2 | 0.5 0.7 | 207 131 |
| Clock of a central cache +40 days | 3 5 5 | 0.3 0.3 0.2 | 0.3 1.0 0.7 | 17 0 0 |
| Clock of the leader +40 days | 5 | 0.2 | 0.3 | 82 |
| Clock stepped by +1 h or -10 min: leader, follower, central caches, region caches | 2 2 2 2 | 0.3 0.3 0.2 0.2 | 0.5 0.3 0.5 0.3 | 0 |
| Flipped bytes: central, region and host caches; a region cache with a restart | 2 2 2 2 | 0.2 0.4 1.2 0.3 | 0.5 0.5 0.5 0.5 | 0 |
| Flipped bytes: log of a follower, tables of the running leader, database of a follower | 2 2 2 | 0.4 0.2 0.3 | 0.8 0.6 0.6 | 0 |

Pauses and partitions lasted 6 to 12 s, full disks 10 to 30 s, and slow disks (10 or 20 operations a second) 15 to 49 s.

| Event, as the probe saw it | Seconds |
|---|---|
| The leader loses power, pauses or is cut off, until another leads | 0.5 to 1.3 |
| All five stores lose power for 2 s, until one leads | 10.1, 13.7, 11.2, 8.4 |
| A store starts after a power loss, until it is ready | 3.4 to 6.4; 11.5 and 6.1 in runs 4 and 5, where readiness includes applying the log |
| A cache starts after a power loss, until it is ready | 2.8 to 6.4 |
| A full follower gets space, until it is ready | 4.9, 2.4 |
| A store with flipped bytes stops, until it has copied about 1.2 GB and is ready | 20, 12, 31 |
| A new machine starts a destroyed store, until it has copied 1.3 GB and is ready | 22 |

## Findings

1. **A false 401 under a wrong clock.** With one central cache 40 days ahead, past the token's expiry, every land routed through it
   failed with "the token expired", although its peer was healthy. Reads were unaffected, since caches use certificates for
   them. A client now asks one other node after a 401. In run 5 the same fault on each central cache in turn gave no error.
   Asking all nodes was rejected: a revoked token would be multiplied at every tier.
2. **The same fault on the leader is not fixed.** It refused all 82 lands of those 6 s. Only the leader can
   land, and it must not trust a cache's verdict on a token. It would have to compare its clock with its peers' and hand
   over. With a short-lived token, a small skew has the same effect near the expiry.
3. **A leader with a full disk kept leading** and refused every land while four stores had space (runs 2 and 4).
4. **A leader with a slow disk keeps leading too.** At first it costs nothing, presumably because the followers form the majority.
   In run 4, after 24 s, one land waited 24.7 s, and later all lands waited 7 s and 10 were refused, until the limit was lifted.
5. **A region resumed 1.5 to 2.7 s after a partition ended**, and once 4 s. The times fit TCP's retransmission backoff on the old
   connections; no packets were captured. A 6 s partition thus passed the 7 s after which reads of main fail at once. The later
   builds redial, and had no error in four such partitions, but their last slow job still ended 1.5 to 2.7 s after the heal.
6. **After a power loss of all stores the winner of the election was still applying its log**, for 3.9 s in run 1, while its followers
   were ready and reads got a 503. Errors fell from about 170 to 59 and 5 in the later builds, whose databases were also smaller.
   Starting the process takes another 3 to 5 s on 2 cores.
7. **A merge that reaches an isolated store or a deposed leader takes 3 to 4 s**, though a new leader exists within 1.3 s. This meets the
   bound of 5 s and misses the goal of 1.5 s.
8. With one store restarting, a partition of two others left no leader until it healed, as the recovery gate is designed to.

Findings 2 and 4 were addressed afterwards: journal/leader-handover.md.

## Operations, by the docs

| Task | Result |
|---|---|
| Deploy and import | A leader 4 s after the first start; 1,000 commits in 15 s |
| Replace the leader's destroyed machine under load | No error, and no command besides the installation |
| Remove a store, empty it and add it again under load | Worked |
| Back up while merges land | 1.27 GB in 25 s; two minutes later 158 MB in 13 s. No job took over 0.8 s |
| Restore on five stores | 8 to 17 s each; the cluster answered 11 s after its start |
| Compare with the old cluster | The same 13,735 changeset ids, four byte-identical archives of the whole tree, and all 1,948 earlier uploads. Caches dropped their old state, and the old token was refused |

Drafts and idempotency keys were not compared after the restore.

| Stumble | Fix |
|---|---|
| `piton restore` as the node's user: `manifest: permission denied`, since only its owner can read a backup | The steps include `chown` |
| Then `permission denied` for the data directory, which step 1 had moved out of a directory that root owns | The steps create it |
| "Without systemd" omitted the data and socket directories and the restart on exit | Added |
| The first import into a deployment needed three pages, for the URL, the authority and the token | One example |
| Nothing said where stores belong, or that clocks matter | Added |
| The certificate alert said that no restart is needed, and the deployment page that stores need one | The alert refers to `deploy`'s actions |
| The first check of run 1 reported 4 violations: one host was still reading main back when the others began run 2's warm-up. With the histories of both runs there were none | The simulator's page warns of it |
| `sim check` expects 99.9% answers unless the trace has a fault, and cannot know of the operator's | The page says to put one in the trace |

## Run 6: after the fixes

One run of `691483c` on 16 new machines of the same layout, again checked without having written the code: 420 s of the same
load, 17,120 jobs and 16 faults, with one fault mark in the trace. Three upload clients ran instead of one, to force more snapshots
and log segment deletions. At the end each store held 1.3 GB, one snapshot and 5 or 6 segments.

**`sim check --clock-error 100` passed with 0 violations.** All 1,899 acknowledged uploads were read back from each of the five stores
with the right hash. The columns are those of "Recovery times", and the new leader is as the probe saw it, all in seconds.

| Fault | New leader | Read of main | Merge | Errors |
|---|---|---|---|---|
| Power loss, leader, twice | 0.8 0.8 | 0.7 0.7 | 1.0 0.9 | 0 |
| Power loss, leader and a follower | 0.8 | 0.7 | 0.9 | 0 |
| Power loss, one follower; two followers | | 0.3 0.2 | 0.7 0.4 | 0 |
| Power loss, all five stores for 2 s, three times | 9.2 11.7 10.2 | 7.8 7.8 9.7 | 11.2 14.6 10.4 | 25 38 75 |
| Partitions of 6 s: region 1; region 0 to 2, one-way; all three regions | | 7.5 7.5 7.1 | 6.9 6.8 8.4 | 0 |
| Partition of the leader and a follower, 8 s | 0.8 | 0.7 | 1.7 | 0 |
| Machine of the leader destroyed and replaced | 1.2 | 0.8 | 1.8 | 0 |
| Clock of the leader +40 days, 9 s (finding 2) | 1.8 | 0.3 | 1.9 | 0 |
| Full disk, leader, 14 s (finding 3) | 1.1 | 0.2 | 0.6 | 0 |
| Disk of the leader at 10 IOPS, 45 s (finding 4) | 6.6 | 0.3 | 0.5 | 0 |

- All 138 errors were reads refused as `unavailable` after a power loss of all stores. No merge failed with an error.
  The upload clients do not retry: 229 of their requests got a connection error, a timeout or a 503, and one a 429 for the full disk.
- The replaced store was ready 27 s after its start, and the full store 8.5 s after it got space. The full leader stopped on the
  failed write, so this run did not exercise a handover at the disk reserve.
- The merges of 1.9 s preceded the clock step. They began 4 s earlier, with a requested handover to a store that had restarted
  24 s before, and ended when it handed over again. The cause was not investigated.
- A 17th fault, a power loss of the leader, came after the trace had ended and hit only the uploads. Another store led after 0.7 s.
