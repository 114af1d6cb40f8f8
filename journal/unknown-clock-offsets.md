# Checking freshness without a bound on the clocks

## Problem

On [1,000 machines](thousand-machines.md#the-two-violations) an assumed clock error of 100 ms gave two false violations, and 170 ms is a weaker
test. Either number is a guess. `piton cat`, 30% of the jobs, names no sequence, so it never counted as a witness of main.

## Options

| Option | Verdict |
|---|---|
| Estimate each offset from when a machine sees a sequence, and correct the times | The estimate comes from the answers under test, and has no error bound. Not built |
| One unknown constant offset per machine, as in the earlier prototype: a matrix of pairs, and Floyd-Warshall | Cubic in the histories, and drift has no place in it. 50 ppm over 9 minutes is 27 ms. Not built |
| An offset for every 10 s of a machine | Loses the exact order of one machine's events at each boundary. Not built |
| One variable per event and per commit, with consecutive events of a clock linked by their measured distance plus or minus the drift | Chosen. It is exact for bounded drift, and a stated bound and probes are just more edges |

The worry with the last was Bellman-Ford on millions of variables. With the edges relaxed into a history, along it in both
directions and out of it, and the recorded times as the start, the real histories (without their cats) are solved in 0.12 to 0.24 s, after 1 to 2 s to build the graph.

The old per-job windows stay, in front of the solver. They name the one guilty job, where a cycle names several, and they keep a stated bound exactly as strict as
it was: `--clock-error 100` still reports the same two reads. Without a bound they use only the job's own history. A job that they reject is left out of the graph.

**Steps and drift.** The recorded time is the monotonic clock plus a wall time read once, so a step cannot reach it. NTP can slew it by 500 ppm, which is the default
drift. The real histories are also consistent at 0.

**Answers without a sequence** become the range of sequences at which they are right. A file that is absent, added and deleted has two ranges, and their hull
would pass a "not found" in between. Such a read is tested against the solution that was found, and otherwise each range is tried as two temporary edges. A
conflict is a read too, since the stores report it only from committed state.

**A host that is always stale** is indistinguishable from one whose clock is ahead, if it only reads. Its own merges pin its clock, as each commits between its start
and its end. That rests on Piton's own answers and on the trace giving the host a merge, so replays can also probe reference clocks over UDP. Probes are tested on
loopback and in property tests; their gain on real machines was not measured here. Between regions it must be small, since a probe's round trip is 80 ms and a merge's about 110.

## The constraints

The unknowns are the true time of each job's start and end, and of each changeset's commit.

| Evidence | Constraint |
|---|---|
| Main is linear | Sequence N commits no later than N + 1 |
| A job or a watch got N | N committed before the job ended |
| A read of main got N | The read started before N + 1 committed |
| A merge landed as N | It started before N committed |
| A response without a sequence is correct from A to B | A committed before it ended, and it started before B + 1 committed. If it is correct in several ranges, this holds for one of them |
| A conflict | The first change to each path that it names committed before it ended. It started before the first change to any other of its paths |
| Two events on one machine | They are as far apart as recorded, within `--clock-drift` (500 ppm). Their order is exact |
| A probe | The reference read its clock between the probe's sending and its response |
| `--clock-error MS`, if given | No two clocks ever differ by more |

## Sensitivity on the real histories

For 333 random reads of main at peak load, the least staleness in changesets that would be reported, at about 44 lands/s. It comes from the shortest paths
from the read's start to the commits. The graph had no cats, conflicts or probes, which only add constraints.

| Method | Median | Mean | Mean in region 0; 1 and 2 | Reads where it is stricter, weaker than 100 ms | The same against 170 ms |
|---|---|---|---|---|---|
| Bound of 100 ms, which was false | 7 | 6.8 | 5.8; 7.4, 7.3 | | 244, 0 |
| Bound of 170 ms | 9 | 9.3 | 8.0; 10.1, 9.8 | 0, 244 | |
| Unknown offsets, no drift | 6 | 6.0 | 3.9; 7.0, 7.1 | 149, 42 | 271, 0 |
| Unknown offsets, 500 ppm (the default) | 6 | 6.7 | 4.6; 7.6, 7.7 | 97, 80 | 252, 0 |
| The same with the bound of 170 ms | 6 | 6.7 | 4.6; 7.6, 7.7 | 97, 80 | 252, 0 |

The default is never weaker than the bound that held, and about as strict as the one that did not. Allowing drift costs 0.7 changesets, because a host
merges only every 25 s. The true bound adds nothing.

Faults planted in copies of the histories, by moving jobs later in time, and checked with `piton sim check`:

| Planted | Result |
|---|---|
| Six single checkouts, two per region, stale by 250 ms | Each appears in a cycle. Some cycles join several planted faults |
| Every read of one host stale by 250 ms | 4 reads by themselves, and cycles through its merges up to the limit of 20 |
| Every cat of four hosts stale by 400 ms | 18 of 3,090, on all four hosts: 13 by themselves and 5 in cycles. Most files do not change in 400 ms |
| One host's clock an hour ahead | No violation. Its offset is reported as 3,599,997 ms, with a warning |

The unchanged histories pass. The middles of their implied offsets span 187 ms, and the lowest is the machine that was known to be behind. A range is 249 ms wide at
the median, so these are rough estimates.

## Cost

Single runs on the shared machine, at load averages of 25 to 60. The old check took 184 s. The new one took 103, 106, 133, 150 and 177 s; the two slowest ran under the heaviest
load or before the last optimization. It parses each history twice instead of three times, on other threads. The solver is 3% of the main thread's samples, and the check of content half.

Memory now grows with a fleet's jobs: the run of 133 s had a 3 GiB heap and needed full collections, where 1 GiB used to suffice for a similar synthetic run.

## The effect of a fault

"Resumed after" was the first answer after the mark, so one lucky job among thousands decided it. "Recovered after" was the last slow job of any host.
Medians over 200 ms, and a threshold of 1% of a second's jobs, give this for the same run, in ms:

| Fault | Reads resumed, old | Reads stalled | Lands stalled | Recovered, old | Recovered |
|---|---|---|---|---|---|
| Kill a region cache | 100 | 128 | 148 | 15,979 | 0 |
| Kill a follower | 102 | 140 | 163 | 2,286 | 0 |
| Kill the leader, 4 s after its mark | 107 | 605 | 876 | 14,625 | 0 |
| Cut off a region for 5 s | 110 | 6,794 | 4,064 | 10,061 | 8,578 |
