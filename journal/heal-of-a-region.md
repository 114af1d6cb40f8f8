# Where the seconds after a heal go

A region that was cut off should be normal within 1.5 s of the heal. **It is not: reads take 2 to 3 s to recover on one machine, and about 4 s on separate ones.** The timers account for half a second; the rest is the backlog.

## On separate machines

The leader's region of 2+2+1 lost all packets for 10 s, with 60 one-core hosts, 50 lands a second, and round trips of 80 ms. Times count from the command that ended the cut.

| Seconds | From the request logs |
|---|---|
| 0.7 to 1.0 | The waiting reads of main are answered. They are not what jobs wait for afterwards |
| 1.3 to 1.9 | The stores log that they reach each other; two of the twelve directions only at 3.2 |
| 1 to 3 | The leader gets about 650 lands, where about 100 are new and at most 170 were delayed. Lands of every region wait in its admission queue |
| 1 to 4.5 | The waiting jobs miss at every tier, and wait 1 to 2.4 s for objects. The two-core region caches are saturated, and answer some fetches with 429 |

A cache is then 500 changesets behind. The store sends them as one event of 4 MiB, which omits what does not fit, and the jobs of 10 s ask for those objects at once. This resembles a wide land.

## On one machine

Three network namespaces were joined by `tun` devices with 40 ms of delay, on an idle machine. Each store had 3 cores. Region 0 had two central and two region caches on 2 cores each, and two hosts.
The trace had 30,000 files, 50 lands and about 170 jobs a second, two thirds of each in region 0. The cut began after 19 s and lasted 10 to 11 s. Each cell has three runs. A alternated with B, and C with D on another machine.

| Variant | Change |
|---|---|
| A | None |
| B | Raft's transport starts a TCP connection every 100 ms until one succeeds (`Connector`). Caches keep redialling every 200 ms for 2 s after their first upstream node returns |
| C | B, and a returning store reports itself isolated until it has applied the first commit index that it hears. Otherwise it looks current for 300 ms |
| D | C, and a central cache stays isolated until its feed is within 64 changesets |

| | A | B | C | D |
|---|---|---|---|---|
| Both returning stores know the leader, s | 1.3*, 0.4, 0.5 | 0.4, 0.4, 0.3 | 0.3*, 0.4*, 0.3 | 0.3*, 0.4, 0.4 |
| Both are current, s | 2.2*, 1.2, 1.5 | 1.2, 1.1, 1.2 | 1.4*, 1.2*, 1.2 | 1.3*, 1.2, 1.2 |
| Median read in region 0, ms, if due at 1.5 to 2 s; normally 92 | 1,108*, 377, 871 | 646, 602, 495 | 1,239*, 607*, 609 | 865*, 805, 667 |
| At 2 to 2.5 s | 483*, 135, 381 | 156, 120, 167 | 930*, 181*, 365 | 461*, 375, 247 |
| At 2.5 to 3 s | 174*, 90, 114 | 93, 90, 94 | 513*, 104*, 94 | 105*, 97, 96 |
| Median land in region 0, if due at 1.5 to 2 s; then normally 195 | 836*, 573, 754 | 722, 532, 822 | 988*, 591*, 224 | 237*, 219, 270 |
| At 3 to 3.5 s | 254*, 206, 282 | 205, 194, 234 | 806*, 383*, 204 | 267*, 198, 226 |
| Median land in region 1, in its worst half second | 695*, 473, 1,199 | 1,150, 412, 1,321 | 1,327*, 954*, 631 | 630*, 858, 636 |

\* Other tenants disturbed the machine: reads took 200 ms or more before the cut.

**Only `Connector` was kept.** It alone affects the first two rows. A lost SYN is repeated after a second, so a store returned at a random time within that second; now it does within 0.4 s, in nine of nine runs.
A short connect timeout would do the same, but never connect a peer with a longer round trip. The differences in reads between A, B and C are within the variation, so B's rule for caches and C were removed.

D brings the region's lands back about 1.5 s sooner, and its reads no sooner or slightly later. It was not kept, since reads matter more, and no test covers it.
The commit "Remove the routing rules for a heal that did not shorten reads" removes all three.

**Wrong guesses:** old connections in retransmission backoff (every tier that crosses regions already replaces them, and the caches know the new tip after 0.5 to 0.8 s), and leadership's return (it comes after 6 to 7 s).

## What stands in the way

In the 2.5 s after the heal, the leader used 5.9 to 6.6 of its 7.5 core-seconds, and each central cache 3.4 to 4.7 of its 5. A fifth to two fifths of that was the JIT compiler, in JVMs under a minute old.
A central cache had received at most 460 objects after one second, and mostly 3,000 to 7,000 after two.

- **Objects.** Several complete events instead of one that omits objects, with jobs that wait for them, [gained nothing beyond the variation](wide-lands.md#tried-on-top-and-not-kept) in a smaller setup.
- **Lands.** The leader got 430 to 760 in 3 s, for about 150 new and 260 delayed ones. A store without a leader holds a land for 3 s and forwards it at the heal, while the central cache also fails over.
  Not tried: refusing it at once would make the caches poll throughout the cut.
