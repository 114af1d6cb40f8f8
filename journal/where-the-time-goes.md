# Where the time goes

## Questions for separate machines

One machine shares its page cache, its disk and its cores among all tiers, and its links are proxies without slow start.

1. On 30 hosts: what does a one-core host spend on a job when it holds a fifth of the tip, and do stores in three regions keep a read of main at one round trip on real TCP?
2. On the same: can a host run its share of the large jobs at all, and what do they do to the small ones?
3. On 1,000 machines: at the full fan-out, is the limit the hosts' core, the region caches' cores, their disks, or a few slow machines?
4. On 60 hosts: do [the order of a host's jobs](shortest-job-first.md) and cheaper mounts hold the small jobs' tail on a real one-core machine, where the kernel's work and the network share that core? Does a region recover from a heal when TCP has backed off?
5. On 1,000 machines, for the whole 10 minutes of the peak: do the region caches hold at the target's load, which is twice that of any earlier run, and does every job pass the check?

## The run on 500 machines

**1,000 machines were refused: 500 was the most available.** So there were 474 one-core hosts at the full load per host, three more that brought the merges to 50 a second, and all 126 server cores.
The shared caches thus had half of the target's load. One run at `19ae0f7b`, of 400 s and 1,036,834 jobs, on 300,000 files with a new trace seed. The setup was that of [the last run](../docs/performance.md#real-machines), but with 24 cores of stores and 84 of region caches.
The machines' SHA-256 rates differed by a factor of 2, and their network is a user-space tunnel that adds at least 2 ms a hop.

A job's time runs from when it was due. The limit of a read of main is the 80 ms between regions and three hops; a small job's files overlap with it.
A large job's limit is `tar x` of its selection and the same reading, on the same machine when idle, and that read of main.

| Phase | Limit | Half done | 90% | 99% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Small checkout, alone, ms | 86 | 105 | 129 | 194 | 796 | The host's core: they computed or waited for it for 141 ms, against 31. 40% were on 5% of the hosts |
| One file, alone, ms | 86 | 102 | 121 | 165 | 673 | The read of main: 161 ms against 89, on all hosts alike |
| Land request, alone, ms, at the host | 166 from another region | 184 | 225 | 363 | 814 | Upstream: 425 ms against 160 |
| Small checkout, with four slow servers, ms | 86 | 106 | 139 | 239 | 956 | Not separated; the period includes the onset |
| Small checkout, beside large jobs, ms | 86 | 124 | 406 | 1,715 | 374 of 175,324 failed | More work: their hosts were 84% busy against 68, and 55% were on 5% of the hosts. They waited 1,075 ms for the core, 603 for upstream data and 556 for admission |
| Large checkout, read whole, s | 0.53 | 2.5 | 12.9 | 124 | 26 of 2,707 failed | Size, 571 MB against 85, on hosts that were 88% busy. The 99% is that of [replaced hosts](#hard-cases) |
| Mount, read whole, s | 0.54 | 3.6 | 28 | 237 | 28 of 2,841 failed | Not timed inside; the same hosts |
| Mount, a tenth read, s | 0.49 | 2.0 | 14 | 96 | 44 of 5,540 failed | The same |
| Mount without paths, each read naming the next, s | 0.45 | 2.9 | 18 | 140 | 51 of 5,563 failed | The same |
| Stampede of 10,000 files on every host, s | About 0.5 | 1.5 | 2.5 | 5.5 | 83; 1 of 948 failed | Hosts that were still 98% busy with the backlog of the large jobs |
| 12 new region caches load the tip of 2 GB, s | Not counted | 39 | 48 | | 50 | Not measured. Their central caches were loading it too, until 27 to 42 s |
| A host's warm-up, s | None is needed | 8.7 | 12 | | 17 | Not measured |

Up to the 90%, a request's mean time in its host cache, in ms:

| | Admission | Read of main | Other upstream data | The job's process | Computing, disk, or waiting for the core |
|---|---|---|---|---|---|
| Small checkout, alone | 0 | 51 | 7 | 7 | 31 |
| Beside large jobs | 0 | 33 | 13 | 23 | 55 |
| Checkout of over 5 MB | 125 | 0 | 50 | 553 | 1,789 |

The machines, in percent of their cores, from `/proc`. "Sending" is the tunnel's process; the node's TLS counts as computing.

| | Computing: user; kernel | Of that: the node; jobs; simulator; sending | Waiting for the disk | Withheld by the hypervisor | Idle | Busy: p50; p90; last | MB/s sent; read from disk |
|---|---|---|---|---|---|---|---|
| Hosts, small jobs | 11; 13 | 9; 6; 7; 1 | 1 | 2 | 73 | 24; 30; 39 | 0; 0 |
| **Hosts, with large jobs** | 30; 38 | 29; 23; 7; 2 | 3 | 3 | 26 | **68; 92; 97** | 0; 0.3 |
| Region caches, small jobs | 13; 11 | 16; 0; 0; 3 | 0 | 12 | 65 | 25; 30; 31 | 29; 1 |
| Region caches, with large jobs | 22; 18 | 29; 0; 0; 5 | 0 | 9 | 51 | 51; 57; 62 | 93; 53 |
| Central caches | 21; 14 | 26; 0; 0; 5 | 0 | 4 | 62 | 37; 50; 50 | 7; 0.5 |
| Stores | 23; 17 | 29; 0; 0; 7 | 0 | 4 | 56 | 39; 57; 57 | 3; 0.6 |

**Small jobs mostly wait, for the speed of light, and are within 1.2 times the limit at the median and 2.3 at p99. With large jobs the hosts are busy, so each needs less to do.**
Large jobs are at 4 to 7 times their limit, most of it queueing for one core that is two thirds used on average, with sizes that span a factor of 30.

### Hard cases

- **Region caches are next.** They were half busy at half the load. With one more of each region's four killed, so that a healthy one had 79 hosts, the busiest reached 66%, and hosts' waits for upstream data grew from 13 to 17 ms.
  The target gives a healthy one 108 hosts. That was not run.
- **Replaced hosts.** The simulator replaces a host only after it has verified that host's earlier jobs, at the lowest priority. On a busy host that took up to 145 s, and the jobs that were due meanwhile then reached the empty host at once.
  Checkouts that began before their host's first had ended took 14 s at the median, and 38% were refused or timed out. The wait is the simulator's; the collapse of a cold host under such a burst is the product's. In a new host's first 30 s, the median was 128 ms and 10% failed.
- **The leader's region was cut off for 10 s.** Another store led about 1.5 s after the first reads stalled, and the median land took 1.5, 0.7 and 0.3 s in the first three seconds. The cut reached the machines gradually, which let the leader hand over,
  so this is not the worst case. After the heal, lands took 0.7 to 1.7 s for five seconds, [behind their own hedges](three-regions-tail.md).

### The check

Durability, linear history, exact content and monotonic main held. **The run still failed its check:** 2,539 jobs have no recorded outcome, which breaks `explicit-failure`.
Four hosts were late by two minutes. Their logs show a status for the commands up to the trace's end, and then an idle node beside a simulator that was still hashing and deleting files, so the likely cause is the simulator's timeout.
It [now records](simulator-overhead.md#inspection-apart-from-the-job) a job's end apart from its inspection. Those jobs' content is unchecked. Another 3,571 jobs got an explicit error: 1,893 from a host's full queue, 1,113 for want of main, as in the region that was cut off,
and 316 from the simulator's limit of 16 large jobs on a host.

Two of about 620 warm-ups logged a `NullPointerException` in `SampleRepository`, which serves no job. It lacked the objects of its initial tip, the probable cause; the log did not name the id.

## Rehearsals

| Hosts | Code | Small checkout p99, alone, ms | Beside large jobs: p50; p99 | Large job's median, s | Hosts busy, % | Region caches' cores, and busy % |
|---|---|---|---|---|---|---|
| 30 | Before | 295 | 283; 1,935 | 10.3 | 83 | 12; 63 |
| 60 | With [fewer layers in mounts](mounts-under-churn.md) | | 184; 4% refused by the simulator | 3.6 | 67 | 12; 76 |
| 60 | The same, with three priorities of mounts | 369, half of the time with 1% loss between regions | 161; 3,381 | 3.6 | 66 | 12; 77 |
| 474 | `19ae0f7b` | 194 | 124; 1,715 | 2.6 | 68 | 84; 51 |

The first row's check lacked 6 of 50 histories, and the second 1 of 80. With 1% loss, a read of main went from 105 to 107 ms at the median, and a land's p99 from 340 to 399.

The rehearsals found that a land of 5,000 files made small fetches wait for over a second in a region's admission, that tip loads crossed regions when the near caches were busy, and that a slow mount helper was reported as a permanent error.

**Wrong guesses.** That bytes would limit the hosts: they received 2.3 MB/s. That the region caches' disks would: they never waited for them.

## After ordering a host's jobs

Two runs of 265 s on 60 hosts, each on a new trace seed, with no slow servers. They answer the fourth question, and do not replace the run at full size. The limits are those above.

| | First: `767bea36` | Second: `2ceee407` |
|---|---|---|
| Besides [the order](shortest-job-first.md) | | A larger young generation, and on half of the hosts [mounts in that order](mount-order.md) |
| Cores of a region cache, for 10 hosts; of a central cache | 2; 2 | 4; 3 |
| Small checkout alone, p50; p99, ms | 106; 230 | 107; 244 |
| Beside large jobs | 127; 1,367 | 116; 477 |
| The same in the host cache, p99: all; without the 10 s around one land of 5,000 files | 1,348; 574 | 457; 346 |
| Large job, p50; p99, s | 2.8; 54 | 1.5; 32 |
| A stampede of 10,000 files, p50; p99, s | 1.4; 4.8 | 1.1; 3.1 |
| Hosts busy at the median; region caches, % | 71; 60 | 56; 28 |
| Failed jobs outside the region that was cut off | None | None |
| The check | Not possible: one history was left on its machine by mistake | **Passed**, with all 95,449 jobs |

The machines, the caches' cores and the code all changed between them, so the difference is not the code's alone. The `tar x` peer was not run. The second run, beside large jobs, in the host cache:

| ms | Limit | Half done | 90% | 99% | Last | Up to 90%: admission; main; upstream; the job; the core | The slowest 1% |
|---|---|---|---|---|---|---|---|
| Small checkout | 86 | 106 | 159 | 457 | 1,405 | 3; 44; 9; 10; 39 | 80; 23; **339**; 66; 173 |
| One file | 86 | 101 | 125 | 234 | 822 | 0; 93; 1; 0; 3 | 3; 207; 117; 0; 15 |
| Land request | 166 | 189 | 248 | 411 | 2,889 | 0; 0; 173; 0; 5 | 0; 0; 577; 3; 23 |
| Checkout of over 5 MB | 530 | 1,331 | 6,932 | 24,017 | 42,447 | 369; 0; 22; 212; 1,001 | 13,902; 0; 77; 2,753; 14,439, for 494 MB against 75 |

| % of the cores | User; kernel | The node; jobs; simulator and inspector; sending | Disk | Hypervisor | Idle | Busy: p50; p90; last |
|---|---|---|---|---|---|---|
| Hosts, small jobs | 11; 15 | 9; 6; 7; 1 | 1 | 5 | 69 | 25; 30; 39 |
| Hosts, with large jobs | 25; 34 | 25; 18; 8; 2 | 3 | 5 | 33 | 56; 75; 90 |
| Region caches | 17; 11 | 20; 0; 0; 4 | 0 | 9 | 64 | 28; 30; 30 |
| Stores | 19; 10 | 23; 0; 0; 3 | 1 | 9 | 61 | 29; 35; 35 |

**The small jobs' tail has moved from the host's core to one event.** After the land of 5,000 scattered files, every job in every region misses, and [waits for three passes at each tier](direct-reads.md). On region caches of 2 cores, that queued small fetches for over a second.
Without large jobs, the slowest 1% waited 79 ms for their turn and computed or waited for the core for 129 more, which is no better than on 500 machines. The largest jobs are last by design.

The 5 s of slow lands after a heal did not recur: the other regions' median was above 500 ms in one second of the first run, and in none of the second. The healed region's own reads were normal after 4 s and about 2 s ([causes](heal-of-a-region.md)).

## The peak for 10 minutes

**1,000 machines were refused again,** so the fifth question has an answer only by proportion. One run on 500 at `d4098b71`, of 1,575,867 jobs; [the manual](../docs/performance.md#real-machines) has its setup and figures.
For 110 s, two of each region's four caches were slow or cut off, which left 13.2 hosts for each core of the others. 972 hosts on 90 cores would have had 13.5.

**Its tail is worse than that of `19ae0f7b`: 610 ms against 194 alone, and 3.7 s against 1.7 beside large jobs.** Large jobs' median fell from 2.6 to 1.8 s. With only small jobs, the median host was 23% busy, as before, but eight were 54 to 87% busy.
On those, everything cost two to four times as much: the node, the jobs' processes, the simulator and the network tunnel. The last two do the same work on every host, whatever the node does, so I take the machines for the cause. No run of both versions on the same machines confirms that.
Their rates of SHA-256 were ordinary, so that test does not find such machines.

| Hosts | Count | Small checkout alone: p50; p90; p99, ms | Beside large jobs | At the load of 1,000 machines | Large job: p50; p99, s |
|---|---|---|---|---|---|
| All | 477 | 112; 150; 619 | 125; 258; 3,716 | 148; 460; 9,394 | 1.8; 374 |
| Without those eight | 469 | 112; 146; 267 | 125; 236; 987 | 146; 419; 1,271 | 1.7; 157 |
| The hypervisor withheld at most 2% | 280 | 110; 137; 195 | 122; 200; 629 | 141; 368; 980 | 1.5; 67 |

These rows include checkouts by id. In the host cache, on all hosts:

| ms | Limit | Half done | 90% | 99% | Last | Up to 90%: admission; main; upstream; the job; the core | The slowest 1% | Of those, on 5% of the hosts |
|---|---|---|---|---|---|---|---|---|
| Small checkout, alone | 86 | 105 | 138 | 466 | 32,207 | 2; 57; 9; 6; 30 | 841; 8; 286; 286; 1,156 | 98% |
| One file, alone | 86 | 102 | 129 | 204 | 11,271 | 0; 96; 0; 0; 2 | 217; 544; 30; 0; 214 | 85% |
| Land request, alone | 166 | 194 | 253 | 457 | 2,644 | 0; 0; 173; 0; 8 | 31; 0; 609; 3; 73 | 70% |
| Small checkout, beside large jobs | 86 | 114 | 230 | 2,848 | 32,376 | 5; 45; 15; 12; 42 | 2,838; 2; 781; 611; 3,040 | 100% |
| The same at the load of 1,000 machines | 86 | 138 | 435 | 3,526 | 36,022 | 6; 31; **63**; 10; 47 | 2,811; 4; 1,287; 440; 4,378 | 100% |
| Checkout of over 5 MB | 590 | 1,912 | 13,800 | 86,271 | 370,454 | 1,044; 0; 40; 246; 1,394 | 130,356; 1; 1,463; 825; 57,793 | 100% |

| % of the cores | User; kernel | The node; jobs; simulator and inspector; sending | Disk | Hypervisor | Idle | Busy: p50; p90; last |
|---|---|---|---|---|---|---|
| Hosts, small jobs | 11; 14 | 9; 6; 7; 1 | 1 | 4 | 71 | 23; 28; 87 |
| Hosts, with large jobs | 29; 36 | 29; 20; 7; 2 | 4 | 4 | 27 | 63; 86; 96 |
| Region caches, with large jobs | 20; 17 | 27; 0; 0; 5 | 0 | 19 | 44 | 48; 57; 57 |
| Central caches | 18; 14 | 24; 0; 0; 5 | 0 | 18 | 50 | 39; 43; 43 |
| Stores | 18; 13 | 23; 0; 0; 5 | 0 | 12 | 57 | 27; 39; 39 |

- **Region caches hold at the target's load for each core, with no slack.** In two regions the hypervisor withheld over 60% of one of the two healthy caches. Hosts moved away from it, and the other was 71 to 82% busy. The mean wait for upstream data rose from 15 to 63 ms.
- **[Wide lands](wide-lands.md) no longer show** while three caches of a region are healthy: the small checkouts' median stayed within 97 to 113 ms in each second after one. With two, it reached 265 ms.
- **The leader's region was cut off for 10 s.** Lands stalled for 1.7 s. In the other regions the median job took 1.0 s in the first second, 0.4 in the next, and was normal after that, also through the heal. The healed region's median was normal about 2 s after its first responses.
- **Replaced hosts.** 211 were replaced, in 9 s at the median. In their first 30 s, a small checkout's median was 132 ms, and 6% failed. A replacement waits for the host's large jobs, for up to 236 s, and the jobs that were due meanwhile then arrive at once.

### The check of that run

Six promises held. **`explicit-failure` did not:** 543 jobs had neither a result nor an error 2 minutes after the load ended. All were on five of the eight slow hosts.
154 were large jobs, some due 8 minutes earlier. A large job waits its turn, and a host that small jobs nearly saturate gives it almost none. The other 389 were on one host, and probably waited behind a replacement that waited for such jobs.
A host should refuse a large job whose wait it cannot bound, so that the CI system can move it. That is not built: it needs an estimate of a mount's work, which is unknown until the job reads. Outside the cut, 3,716 jobs failed, on 24 hosts.

## What stands in the way

- A host spends a third of its core in the kernel, on creating and deleting files and on lookups through overlayfs and FUSE, and a quarter in a JVM whose profile is flat. [Fewer FUSE requests](mount-cpu.md) were not possible or gained nothing,
  and the second hash guards against a wrong answer.
- The simulator and its inspector take 8% of each host, most of it at idle priority, and their deletions are charged to no job.
- Nothing moves a job from a busy host. Only the CI system's scheduler could.
- Each store spends about a core at 50 lands a second, [mostly on waking threads](three-regions-tail.md#a-stores-processor-time) for reads of main.
