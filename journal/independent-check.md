# Independent check of the promises

The promises are listed in docs/guarantees.md. This check was made without having written the code: by reading the
caches, the SDK and the land path, by random faults, by a separate HTTP client, and by planted bugs. The machine was
shared throughout, with a load average of 40 to 225 on 32 cores, so times are pessimistic. Each figure is one run, and
no run was repeated.

## Random faults

Load: `sim generate --scale 0.02 --hosts 12 --job-rate 6 --traces busy`, about 25 jobs/s, 2 central caches and 2 caches
in each region. A fault was due every 6.5 s and lasted 0.5 to 4 s, with a uniform action (kill, pause, partition in any
direction, wipe, rollback). The next fault did not wait for recovery; one without a free target was skipped.

| Stores | Seed | Build | Seconds | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|
| 3 | 3 | a0eaae0 | 715 | 101 | 18,231 | 2,021 | 0 |
| 5 | 5 | a0eaae0 | 715 | 106 | 18,459 | 19 | 0 |
| 5 | 11 | With the fix below | 270 | 39 | 7,053 | 30 | 0 |

With five stores, 48 of the 49 errors were jobs on a host that was down.

Seconds until both reads and lands resumed, as median / maximum (fault count). A few faults in the long outages have no
resume time in the report and count as 0, so the column for 3 stores is too good.

| Target | 3 stores | 5 stores | 5 stores, seed 11 |
|---|---|---|---|
| Leader | 1.9 / 39.1 (34) | 0.8 / 2.5 (38) | 0.7 / 1.4 (12) |
| Follower | 0.6 / 62.0 (21) | 0.4 / 2.3 (26) | 0.5 / 1.9 (12) |
| Central cache | 0.5 / 3.0 (24) | 0.5 / 2.4 (21) | 0.5 / 0.7 (7) |
| Region cache | 0.7 / 2.5 (6) | 0.4 / 1.0 (11) | 0.8 / 1.0 (3) |
| Host | 1.0 / 9.2 (10) | 0.5 / 2.7 (7) | 0.4 / 0.9 (3) |
| Whole region | 4.0 / 20.5 (6) | 4.9 / 8.3 (3) | maximum 7.0 (2) |

**Three stores missed the 5 s failover bound after 8 of 34 leader faults.** A store often took over 10 s to restart, so
faults overlapped, and the recovery gate then waits for all three, as designed. That does not explain everything: once,
at the highest machine load, all three gates were open for 28 s before there was a leader, and once for 8 s. The
election backoff, up to 16 s, is the suspect; it was not confirmed (journal/failover.md has the causes). In 8 restarts of all stores of an idle cluster there
was a leader as soon as all answered.

## Planted bugs

In a scratch copy: 3 stores, 25 s, four simultaneous lands on one file every 250 ms, a partition and a kill of the leader.

| Bug | Violations |
|---|---|
| None | 0 |
| A read of main joins a request in flight | 8 `monotonic-main` |
| No conflict check after the first land of a batch | 67 `linear-history` |
| A land is acknowledged before replication | 2 `monotonic-main`, and no `durability` |
| The same, with both followers killed and then the leader wiped | 3 `durability`, and 95 in other promises |
| None, with those faults | 0 |

The first trace lost no early acknowledgement. A leader has to stay reachable without its followers for that, which a
single fault rarely arranges.

## A separate client

| Case | Result |
|---|---|
| All stores paused, cold host: file and archive at the tip's id, and an absent path there | 200, 200, 404 |
| All stores paused or killed: main, unknown ids, a sequence number, uncached blame and log, a partly cached archive, a draft | 503 after 6.5 to 6.8 s; no 404 |
| A land while the stores are paused | `unknown`, and it landed after they resumed |
| 1,645 lands, each first sent on a connection closed within 30 ms, then repeated; two leader kills and two pauses | Main grew by exactly 1,645; every repeat got the same id |
| One watch over that time | The same 1,645 changesets in order, on one connection |

Reading the code found no path to a stale main, a false 404, a false `"landed": "no"` or a wrong blame.

## Found: an outage starved reads at known ids

Each read of main held its admission slot for 7 s while the stores were silent. Test: all stores paused, and for 20 s
one host got 200 archives/s at main and 5/s at a cached id.

| | Reads at the known id | Reads of main |
|---|---|---|
| Before | 31 of 100 refused with 429 | 491 of 4,000 got their 503 after more than 10 s, at worst 11.5 s |
| After | 100 of 100 answered; median 10 ms, maximum 2.7 s | All 503; median 0.5 s, maximum 7.0 s |

Now `MainReader` waits only 0.5 s once the upstream has given no tip for 7 s. Requests still go upstream, so the first
read after the outage succeeds. Refusing at once was not built, because it fails reads after the stores are back. A cap
on waiting readers was not built either, because a stampede during an ordinary election would exceed it.

## Open at that time

- A request has no single deadline. With three stores, 41 of 1,676 refused read jobs took over 10 s, at worst 14.4 s.
  A read of main that succeeds late and a fetch that then fails would explain it. A fix passes one deadline through
  every step and tier.
- Misses and lands still hold their slots for 7 s during an outage.
- Not covered here: real machines, power loss, slow or full disks, clock skew, and overload at ten times capacity.

## Repeat at `b66c170`

The trace with seed 11 ran once more at `b66c170`, after that round's last change to a node, with 5 stores: 40 faults, 7,053 jobs and no
violation. All 29 errors were jobs on a host that was down. After each of the 12 leader faults, reads and lands resumed
within 1.4 s. This repeated the recorded check only, not the review.

## Second check, of every promise

A model that wrote none of the code listed the promises of the requirements and of docs/, and looked for each one's evidence. Where
that was absent or only a unit test, a Python client with its own model of main recorded requests and answers. That client
is not in the repository. **The checked commit is `183216a`**; the client's figures in the table are from `bf6c413`, and those of the interrupted backup from `0ae5c71`.
The client ran again at `183216a`, without that case: 4,597 lands, 11 faults, two restores and no violation. The machine was
shared, with a load average of 25 to 80, and up to 226 in the first two minutes of the random faults.

The client had 12 writers, 2 readers and a watch for 60 s, once on 3 stores and once on 5, through 13 kills and pauses, 10 of
them of the leader. Each change or draft had `require_unchanged` paths that it did not write: files, directories, absent paths, a
path under a file, and names with a common prefix. It landed changes, changes of 400 files, stacks and rebased stacks. A backup ran
among the faults and was restored. When the client left `require_unchanged` out of its requests, its model reported 56 of 518 lands.

| Promise | Standing evidence | Recorded in this check | Violations |
|---|---|---|---|
| A landed change stays; main is linear; exact content; main only advances; errors are explicit | The five validators | 268 random faults, 86,807 jobs | 0 |
| A stack lands whole | `atomic-stack` | The same | 0 |
| A watch skips and repeats nothing | `complete-watch` | The same, 6,471 watches; 61 connections with `Last-Event-ID` | 0 |
| `require_unchanged` by itself | `SequencerModelTest`; none for a stack, now `DraftTest` | 6,226 lands and 858 conflicts, 310 of them caused only by a concurrent land | 0 |
| Pages and archives are of one fresh changeset | `ReadingCasesTest` | 737 paged lists, 959 archives | 0 |
| A backup has every earlier write | `BackupTest` | 3,000 lands, 279 uploads; `piton verify` before and after | 0 |
| Idempotency keys survive a restore | `BackupTest` | 3,344 repeats got the original answer; 336 with another change got 400, and 336 of another subject 409; 2,882 later keys never got a lost id | 0 |
| Drafts survive a restore | `BackupTest` | 2,298 read; 255 sent to land under their `require_unchanged`; 244 rebased and landed | 0 |
| A restore refuses old tokens, cursors and epochs | `BackupTest`, `RepositoryQueriesTest` | 401, 400 and 503 | 0 |
| An interrupted backup leaves the previous one whole | None | 10 SIGKILLs in mid-transfer, each followed by `--verify`; then 256 MiB restored | 0 |
| 503 within 10 s, and no false 404 | `StoreOutageTest` | All stores paused, then killed: 132 requests of 22 kinds | 0 |
| Reads at known ids work in an outage | `explicit-failure`, `StoreOutageTest` | 24 reads, half on a cold host | 0 |
| Every endpoint needs a token, and a write its scope | `AccessTest`, `ClusterCommandsTest` | 660 absent, expired or altered tokens on all four roles; 65 requests out of scope; 13 logs without a token | 0 |
| An expired or revoked token is refused | The same, for new requests only | An open watch | **Finding 1** |
| A rolling restart fails no job; a checkout is atomic | `RollingRestartTest`, `WorkspaceKillTest` | 13 nodes restarted under 26 `piton land` and 87 `piton checkout`; 2 checkouts in an outage left the old files | 0 |
| Exit codes 0 to 5; a repeated `piton land` lands once | `ReadCommandsTest`, `WorkspaceKillTest` | Each code; repeats after 4 and after 5 | 0 |
| Limits | `LargeContentTest`, `FailureTest` | At and one past the limit for name, path, message, author, key, pattern, blame and stack; past it for 3 bodies and the URL | 0 |
| Failover within 5 s | The report's `faults` | 48 leader faults | 0 |
| A damaged store recovers by itself | `DiskFaultTest`, `NodeLifecycleTest` | 18 `corrupt` faults aimed at a store | **Finding 2** |
| Overload, refill, slow or full disks, clocks, membership, collection, import and export | The tests in docs/guarantees.md, `ImportExportTest`; journal/real-machine-faults.md | Not recorded again | |

### Random faults

`sim generate --seed N --scale 0.02 --hosts 12 --job-rate 5 --traces faults --duration 540`, then `sim run --stores 3` or `5` with
heaps of 1 GiB. All six ran at once, and none was repeated. Of 270 faults, two pauses found their store stopped by finding 2.

| Stores | Seeds | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|
| 3 | 9101, 9103, 9105 | 135 | 43,349 | 747 | 0 |
| 5 | 9102, 9104, 9106 | 133 | 43,458 | 572 | 0 |

1,226 errors were jobs on a host that was down, and the other 93 were `unavailable`. Seconds until both reads and lands resumed,
as median / maximum (fault count):

| Target | 3 stores | 5 stores |
|---|---|---|
| Leader | 0.7 / 2.0 (22) | 0.7 / 1.3 (26) |
| Follower | 0.5 / 1.4 (26) | 0.5 / 1.0 (30) |
| Central cache | 0.6 / 1.4 (12) | 0.5 / 0.9 (17) |
| Region cache | 0.5 / 1.2 (29) | 0.6 / 1.3 (20) |
| Host | 0.5 / 7.2 (20) | 0.6 / 1.2 (19) |
| Whole region, including the fault's duration | 5.3 / 14.2 (26) | 5.2 / 17.9 (23) |

Two leader faults missed the goal of 1.5 s, with 1.6 and 2.0 s. Faults were 12 s apart, not 6.5 s as in the first check, so the
two tables do not measure the gain with three stores.

The deletion of log segments changed after that commit. At `691483c`, seeds 9107 (3 stores) and 9108 (5) therefore ran for 120 s: 20 faults,
6,491 jobs, no violation, and at most 2.1 s after 6 leader faults. So did the client, with uploads of up to 6 MB so that segments
were deleted: 1,447 lands, 9 faults, a restore and no violation.

### Findings

1. **An open watch outlived its token.** It kept receiving changesets after the expiry, and after `piton token revoke`, while new
   requests got a 401. The feed had the same gap for an admin token. Both now verify the token on each write (`0ae5c71`).
2. **A store that read a damaged block during its start exited on every start.** RocksDB opens a table without reading its data
   blocks. The first read then threw UNAVAILABLE, which the node does not take for damage. Seed 9104 met it, and passed, because
   four stores remained; only the warning "store-0 is not running" showed it. Inverting a bit in the first byte of each table
   reproduces it. It loses no data and gives no wrong answer. `sim run` does not check that every node runs at its end.
   The start now reports the damage. That alone failed too: the failed start left the database open, so its lock refused the next.
   With both fixed, `NodeLifecycleTest` passes. The random faults ran before this fix.
3. **The docs promised too much**, and are corrected: an unused upload is durable for 7 days only; a refusal does not use up a key;
   a write of the base's own content does not conflict; a rebase moves the base of `require_unchanged`; a restore reuses sequences.

## Third check, after the work on speed

A model that wrote none of the code read the product changes from `404ceb2` on, and found no path to a wrong answer or a loss.
**The checked commit is `fcc45b1`**, built with its AOT caches. The machine was shared: the load average was 20 to 234 on 32 cores, with a median of 90.
No run at that commit failed or was repeated. The scripts are not in the repository.

### Random faults

```sh
piton sim generate load --seed SEED --scale 0.02 --hosts 12 --job-rate 5 --traces faults --duration 300
PITON_JAVA_OPTIONS=-Xmx1g piton sim run --repository load/repo.git --trace TRACE --stores 3 \
  --centrals 2 --region-caches 2 --warm-up 10 --jobs sdk --history history.jsonl.gz --report report.json
```

Runs with real processes had `--jobs process`, 6 hosts and `--job-rate 6`; 8102 also had `--scale 0.2`. *Mixed* replaces the generator's faults with one
every 9 s, for 1 to 6.5 s, with any action. Every second one is aimed at a store, usually the leader, except for 30 s after a store lost or damaged its disk. *Central* is 200 s of faults of one
central cache, in a scratch simulator whose partition cuts only that cache's links to the stores.

| Seed | Stores | Schedule | Jobs run as | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|
| 8101 | 3 | Mixed | SDK | 32 | 8,023 | 9 | 0 |
| 8104 | 3 | Mixed | Processes | 32 | 5,894 | 0 | 0 |
| 8105 | 3 | Central | SDK | 19 | 5,345 | 0 | 0 |
| 8107 | 3 | The generator's | SDK | 25 | 8,236 | 64 | 0 |
| 8102 | 5 | Mixed | Processes | 33 | 5,952 | 11 | 0 |
| 8103 | 5 | Mixed | SDK | 32 | 8,139 | 0 | 0 |
| 8106 | 5 | Mixed | SDK | 32 | 8,173 | 15 | 0 |
| 8108 | 5 | The generator's | SDK | 25 | 7,939 | 219 | 0 |
| All | | | | 230 | 57,701 | 318 | 0 |

Every error was a job on a host that was down. The next table has the seconds from a fault until a merge, and in every region a read of main, that started after it had succeeded, as median /
maximum (fault count). It includes the wait for the next such job, which is about 0.5 s, as the followers' row shows.

| Target | 3 stores | 5 stores |
|---|---|---|
| Leader | 0.9 / 2.2 (20) | 0.8 / 1.7 (33) |
| Follower | 0.5 / 0.9 (13) | 0.5 / 0.9 (15) |
| Central cache | 0.5 / 2.1 (46) | 0.6 / 1.9 (24) |
| Region cache | 0.4 / 1.1 (16) | 0.5 / 1.6 (19) |
| Host | 0.6 / 0.8 (5) | 0.6 / 2.2 (14) |
| Whole region, including the fault's duration | 5.1 / 7.8 (8) | 3.9 / 6.3 (17) |

All 53 leader faults met the bound of 5 s. Four missed the goal of 1.5 s, with 1.6, 1.7, 1.7 and 2.2 s. Of the jobs that started from 0.5 s before a leader fault to 3 s after it, none failed; the slowest read
took 1.2 s, and the slowest land request 1.9 s. The report's `read_stall_ms` is 4.5 to 6.0 s for three leader faults, because its window reaches into the next fault.

### The other promises

The second check's client ran again, with seeds 81 (3 stores), 82 (5) and 83 (3). Seed 83 instead stopped a node, inverted a bit in each of its table and blob files, restarted it and waited for it. That is the first
fault run of `ec5ef48` and `fd75552`. A new client (seed 84) edited four workspaces at random through the daemon and the host's socket, while main moved. Its edits included ones that keep a file's size and modification time.

| Promise | Recorded | Violations |
|---|---|---|
| Linear main, `require_unchanged`, whole stacks, complete watches | 4,790 lands and 355 conflicts through 47 faults | 0 |
| Pages and archives are of one fresh changeset | 1,832 paged lists, 2,113 archives | 0 |
| A damaged node recovers by itself | 17 of 17 stores; 7 of 7 caches dropped their disk cache | 0 |
| Backup and restore | 3 restores; 3,210 repeated keys got the original answer; 10 backups killed in mid-transfer | 0 |
| 503 within 10 s, no false 404, reads at known ids in an outage | 132 and 24 requests | 0 |
| Access | 660 bad tokens, 65 requests out of scope; an open watch ended on expiry and on revocation | 0 |
| A rolling restart fails no job | 13 nodes, under 229 `piton land` and 1,847 `piton checkout` | 0 |
| A checkout is exact, and no local edit is lost or missed | 489 checkouts, some after a killed one; 727 `status`, 283 `land`, 90 `update`, 98 refusals to overwrite edits | 0 |
| Exit codes and limits | As in the second check | 0 |
| The outside test of the API | 27 of 27 cases | 0 |
| Overload, refill, slow or full disks, clocks, membership, collection, import and export | Not recorded again | |

### Findings

1. **Large writes keep choosing a central cache that is cut off from the stores only.** It answers probes, so it is soon healthy again, and a request over 256 KiB is not hedged. Seed 8105 showed four lands that
   waited for the partition's end. In a cut of 35 s (seed 8109), 9 of 70 lands of 400 KB took 6 to 24 s and up to 4 attempts; none of 31 ordinary lands took over 1 s. Every outcome was right. It is not fixed, and is now a documented
   limit. A fix would rank a cache last for writes while it cannot read main.
2. **The daemon's memory grows far beyond its live data.** Under the workspace client it held 3.0 GB after 45 s, and in another run 4.4 GB after 90 s, with about 10 MB live. The serial collector
   extends the old generation instead of collecting it, and the default maximum heap is a quarter of this machine's 125 GiB. With `-Xmx1g`, at `4c5a15d`, it held 1.1 GB and passed. It was fixed after this check, at `8d24aeb`; see [the daemon's memory](daemon-memory.md).

Alternating reads of main between two central caches did not slow their failover. With one cut off from the stores for 20 s, one file took 140 ms at the median and 575 ms at most at `404ceb2`, and 96 and 258 ms at `7633faf`;
before the cut both medians were 93 ms. That is one simultaneous pair of 80 reads each. An earlier pair at a load average of over 200 had medians of 729 and 681 ms.

### Two runs that failed

Both were at `da2caef`, at load averages of up to 275, where a store took 15 to 25 s to restart. Neither had a wrong answer, and neither was repeated.

| Seed | Schedule | Result | Cause, from the stores' logs |
|---|---|---|---|
| 7001 | 3 stores; a store fault every 16 s | No main for about two minutes; 93 watches timed out (`explicit-failure`). Nothing was lost | Two stores were damaged at once, and each waited for the other, until the trace wiped one |
| 7003 | 5 stores; a damaged store every 18 s | Main never returned, so durability is unchecked; 214 watches timed out | After 8 recoveries, three stores were damaged at once |

That wait is the documented limit for a damaged majority, so the schedules were wrong: they assumed a recovery time. Hence the 30 s in *mixed*, chosen before the runs above, and the client that waits for each recovery. Seeds 7002
(central) and 7005 (mixed, processes) passed before the freeze, with 40 faults.

### Is the new checker as strict as the old?

[The checker for unknown clock offsets](unknown-clock-offsets.md) at `da2caef` was compared with that of `404ceb2`. Each of 120 copies of seed 7002's history got one planted change, and its cats lost their sequences, as a process's do. Each
copy was checked whole, and split by host into 12 histories with clock offsets of up to 45 ms either way. The unchanged copy passes everywhere. The table counts the copies that failed the check.

| Planted | Copies | One history, old | New | Split, old with 100 ms | New with `--clock-error 100` | New, default |
|---|---|---|---|---|---|---|
| Lost, duplicated, overwriting or refused lands; wrong content; false 404s and conflicts; an omitted conflict path; a skipped watch event; answers from the future; every read of a merging host stale | 68 | 67 | 67 | 67 | 67 | 67 |
| One read moved later, by 0.3 to 2 s or to just after its file changed. That is a violation only if main moved meanwhile | 44 | 34 | 34 | 32 | 32 | 30 |
| Every read of a host without merges or probes, stale by 0.5 or 5 s | 8 | 8 | 8 | 8 | 8 | **0** |

On one history, and with a stated bound, the two agree on every copy. **The default across machines is weaker.** It passes a host whose reads are all 5 s stale, with only a warning, as docs/simulator-clocks.md says; and it missed two single reads
that the bound caught. A bound only adds constraints, so a many-machine run should have probes and also state a bound that is known to hold.

The shortened delay in `LargeLandTest` (`fcc45b1`) was checked too: with its bug put back the test failed in 3 of 3 runs, for that bug's reason.

## Fourth check, after the last two fixes

**The checked commit is `a5763ed`**, built with its AOT caches. It adds a region cache's standby feed and the daemon's heap collection to `fcc45b1`. A model that wrote
neither read both, and found no wrong answer, deadlock or leak: one monitor orders the two feeds, an event at or below the position is dropped, a standby event after a gap
is ignored, and the recent history resets itself on any gap. The machine was shared, with a median load average of 160 on 32 cores.

The commands are the third check's, with `--duration 240` and a fault every 9 s. *Caches* aims two thirds of the faults at a central cache, and the rest at region caches and the leader. *Links* has the same
targets, in a scratch simulator whose partition cuts a central cache off from the stores only or from the regions only, alternately. The simulator always takes the first free node of a kind,
so seeds 9104 to 9107 used one that draws the cache at random. A scratch jar may invalidate the AOT caches; only 9101 and 9102 ran the unchanged distribution.

| Seed | Stores | Schedule | Jobs run as | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|
| 9101 | 3 | Caches | SDK | 26 | 6,392 | 0 | 0 |
| 9103 | 3 | Links | SDK | 26 | 6,475 | 0 | 0 |
| 9104 | 3 | Caches | Processes | 26 | 4,770 | 0 | 0 |
| 9102 | 5 | Caches | Processes | 26 | 4,920 | 18 | 0 |
| 9106 | 5 | Links | SDK | 26 | 6,422 | 0 | 0 |
| 9107 | 5 | Mixed | SDK | 26 | 6,475 | 0 | 0 |
| All | | | | 156 | 35,454 | 18 | 0 |

The jobs include 2,097 blames, 2,815 watches and 10,903 merges. The seconds until reads and merges resumed, defined as above, as median / maximum (fault count):

| Target | 3 stores | 5 stores |
|---|---|---|
| Leader | 1.0 / 4.0 (12) | 1.1 / 1.6 (16) |
| Central cache | 0.6 / 4.9 (54) | 0.6 / 7.6 (46) |
| Region cache | 0.7 / 1.2 (12) | 0.6 / 1.8 (12) |

All 28 leader faults met the bound of 5 s, and seven missed the goal of 1.5 s. In the 4.9 s case, one central cache was paused while the other was still restarting.
The outside test of the API passed 27 of 27 cases. The workspace client (seed 94) found no violation in 197 checkouts, 116 lands and 49 updates. The daemon held 0.6 GB after its 90 s,
against 4.4 GB in the third check, which completed 2.5 times as many commands.

No run was repeated. Two were not clean:

- **Seed 9102 had no leader for 5.4 s without any store fault.** This is the 7.6 s above, and all 18 errors, which were timeouts. An election began as a central cache was killed, at a load average of
  190, and took that long within one term. The load generator stalled for about 4 s too, but the stores returned their 503s on time, so CPU starvation may not be the whole cause. The cause is not known.
  The consensus code is that of `fcc45b1`.
- **Seed 9105 crashed before its first job.** The simulator ran out of memory in `MachineResources.reserveHeap`, which fills up to three quarters of its own heap, here of `-Xmx1g`. It is not fixed.
  Seed 9107 replaced it, with the same options.

## Fifth check, for 0.2.0

A model that wrote none of this release, except for the [upgrade's fixes](rolling-upgrade.md) and `b2e9220`, listed the promises of the requirements and of docs/guarantees.md and
recorded the runs below. **No run had a loss or a wrong answer. One run failed, on `explicit-failure`.** The only run at `2bf3031` is that one, and later commits were not checked.
Each run had 8 cores of a shared machine, whose load average was 8 to 267 on 32 cores.

The commands are the third check's, with `--warm-up 5` and the generator's faults. Container runs had 6 hosts and `--job-rate 6`.

| Seed | Commit | Stores | Jobs run as | Seconds | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|---|
| 61901 | `c83bccc` | 3 | Containers | 150 | 8 | 3,004 | 200 | 0 |
| 61903 | `c83bccc` | 3 | SDK | 200 | 9 | 5,383 | 27 | 0 |
| 61902 | `b2e9220` | 5 | SDK | 240 | 13 | 6,464 | 683 | 0 |
| 61912 | `b2e9220` | 3 | SDK | 140 | 5 | 3,749 | 69 | 0 |
| 61911 | `2bf3031` | 5 | Containers | 140 | 5, and 2 skipped | 2,779 | 1,591 | **126** |

In the four runs that passed, lands stalled for at most 1.8 s after a leader's kill, wipe, partition, hung disk or failed writeback. A voter change that also stops the other stores stalled them for up to 29 s.

| Promise | Recorded | Violations |
|---|---|---|
| `durability`, `linear-history`, `exact-content`, `monotonic-main` | The five runs | 0 |
| `explicit-failure`, `atomic-stack`, `complete-watch` | The same | 126 of `explicit-failure`, in seed 61911 |
| An abandoned draft never lands; a repeated land is marked | A separate client at `c83bccc`, 3 stores, 6 kills and pauses of the leader: 506 races of a land and an abandonment, each with one winner, as listed afterwards | 0 |
| A draft token cannot land or leave its paths | The same client, 182 times | 0 |
| A checkout through a host's socket is exact and fresh | The same client, 214 checkouts into one workspace | 0 |
| A backup has every earlier land | The same client, by the sequence of one backup among the faults | 0 |
| A rolling restart fails no job | The upgrade's runs | 0 |
| Deadlines, overload, refill, clocks, collection, a killed checkout, other access rules, import and export | Not recorded again | |

### The run that failed

Seed 61911 has `fail-writeback` on region 0, so all five stores stop, restart, lose power and restart again. The fault lasted 101 s, and no land succeeded for about 80 s. So 126 watches did not reach main's tip within
the checker's 50 s, and fewer than half of the jobs got an answer. Main returned by itself with every acknowledged land.

| Step, from the stores' logs | First restart | Second restart |
|---|---|---|
| Until all five stores serve | 9 s after they stopped | About 30 s after the last land |
| Until all gates are open | 10 s | 25 s |
| Until a store logs that it leads | 9 s | 10 s |

Nineteen nodes shared the 8 cores with other work, and the load average ended at 267, so CPU starvation was the first guess. The author then repeated the same trace on the same 8 cores.

| Build | Other work on the machine | Watches that timed out | The fault lasted |
|---|---|---|---|
| `96eecdf` | None | 79 | 81 s |
| `b73d281` | A build and its static checks | 5 | 80 s, with no land for 56 s |

Between the two, the launcher stopped starting a JVM for each job whose only host is down. That commit's message overstates its share: the
fault is as long without those JVMs. The run still failed, by 5 watch timeouts and no other violation. Its causes were
[found and fixed later](restart-of-every-store.md).

### Two runs that crashed

Both had `-Xmx1g`, and the simulator ran out of heap. Seed 61902 did so in `reserveHeap`, as in the fourth check; `b2e9220` fixes that. Seed 61911 did so at `b2e9220`, during the same fault, which lasted 94 s. It
left no verdict, and what filled the heap is not known. Its run in the table had `-Xmx4g`.

## Sixth check, with and without local reads

**The checked commit is `840e0f6`**, built with its AOT caches; later commits were not checked. The model that [checked local reads](local-reads-check.md) ran the fifth check's commands, one at a time, at scale 0.05 on 12 cores.
Seed 61911 kept [its own command](restart-of-every-store.md) and 8 cores. The load average was 21 to 78. **All six runs passed every validator,** and none was repeated.

*Aimed* is a hung disk and a failed writeback on the leader, and then a missed change of the voters that ends in wipes or rollbacks. Runs with local reads also had `--observe-main`.

| Seed | Local reads | Stores | Jobs run as | Seconds | Faults | Jobs | Errors | Violations |
|---|---|---|---|---|---|---|---|---|
| 61911 | Off | 5 | Containers | 140 | 6, and 1 skipped | 2,779 | 544 | 0 |
| 72001 | Off | 3 | SDK | 110 | 9 | 3,031 | 38 | 0 |
| 72004, aimed, wipes | Off | 3 | SDK | 120 | 3 | 3,258 | 125 | 0 |
| 72002 | On | 5 | SDK | 110 | 8 | 2,902 | 139 | 0 |
| 72003 | On | 3 | Containers | 110 | 5 | 2,213 | 106 | 0 |
| 72004, aimed, rollbacks | On | 5 | SDK | 120 | 3 | 3,258 | 135 | 0 |

Lands stalled for at most 2.1 s after a disk fault on the leader, for 14 to 17 s in three changes of the voters, and for 27 s when seed 61911 restarted every store.
A fourth change of the voters, in seed 72002, outlasted its trace, so its stall was not measured.
