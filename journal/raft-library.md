# The Raft library, and how much of it to use

## Earlier measurements

These predate this code: short runs on a shared 32-core VM.

| | Ratis 3.3.1 | SOFAJRaft 1.4.1, mutual TLS | MicroRaft 0.9 |
|---|---|---|---|
| 4 KB commit p50; commits/s | 2.2 ms; 3,200 | 2.8 ms; 11,300 | 1.1 ms; 14,900 |
| 64 KB commits/s | 1,220 | 800 | 1,210 |
| Stale reads from a paused, deposed leader | 5 of 6 | 0 of 6 | 0 of 6 |
| Loses a write after an old or empty disk | yes | yes | yes |

SOFAJRaft won because its read index held and MicroRaft keeps snapshots in memory. It copied
snapshots at 35 MB/s.

## Decision: keep its protocol, replace its I/O

The plan was to wrap its Bolt transport and use its storage. Reading its source changed that. The
findings in this table come from the source; the stock parts were not measured again.

| Stock part | Problem | Replacement |
|---|---|---|
| Bolt | An unconnected peer is pinged synchronously under the node's lock, in the pre-vote, the vote and the leader's start, so a paused peer can add seconds to a failover. Heartbeats share a connection with entries. TLS is set by process-wide properties. It brings Hessian, Netty and Guava | Blocking TLS sockets, three connections a peer, sends that never block |
| `RocksDBLogStorage` | Writes each entry at least twice, with memtables of its own. Logs errors and returns false, so corruption looks like a full disk, and the two need opposite responses | Segment files with CRC-32C |
| `LocalRaftMetaStorage` | No checksum, and `syncMeta` is off by default | One checksummed sector |
| `LocalSnapshotCopier` | Compares declared checksums but never verifies content. Restarts a partial file. An I/O error on the leader is fatal to the follower | Verified, resumable download |
| Peer ids are addresses | A store cannot move, and a proxy cannot sit between two stores | Node ids, and an address book |

The cost is code that we maintain. The replacements plug into the library's service interfaces. This entry
first claimed a single workaround besides them, and was not updated while they grew to fourteen: see
[the last section](#isolating-the-workarounds).

## Results

Three processes on loopback, 1 GB heaps, TLS and fsync, a state machine that does nothing, runs of 2
to 3 s. The 32-core machine was shared, with load averages of 19 to 45, so these are lower bounds,
and are not comparable with the table above. Three runs; the first had a 256 MiB snapshot threshold.

| Measure | Runs |
|---|---|
| 4 KB commit, one at a time, p50 | 2.7, 2.6, 2.1 ms |
| 4 KB commits/s, 64 in flight | 6,971, 15,100, 14,667 |
| 64 KB commits/s, 16 in flight | 1,012, 1,379, 2,380 |
| 1 MB entries, 8 in flight | 149, 259, 193 MB/s |
| Read index on the leader, p50; on a follower during writes | 0.55, 0.48, 0.19 ms; 1.0, 1.3, 0.6 ms |
| Read indexes/s, 256 in flight | 330,000, 368,000, 351,000 |
| Raft directory after about 1 GB of entries (last two runs) | 143 to 281 MB |
| Idle CPU of a core, leader; follower | 3.6%; 1.4 to 1.8% |
| New leader after SIGKILL; after SIGSTOP (one run, 10 each) | 0.57 to 0.73 s; 0.52 to 0.67 s |
| Snapshot of 1 GB to an empty follower (one run, no writes) | 4.3 s |

With all three processes on two shared cores (one run), the leader kept its term through 3,100
commits/s of 4 KB, but 1 MB entries reached only 10 MB/s in the first seconds. That is warm-up: a
longer run gave 51 MB/s in its first 6 s, and then 120 to 147 MB/s.

## Single changes

**Commit notices.** A follower learns of a commit only with the next entry or heartbeat. The leader
now sends an empty append at once. Time from a proposal to a follower's apply, p50, in three
alternating runs: 7.2, 5.4 and 5.0 ms with notices; 30, 31 and 39 ms without. The guess that this
would show in follower read latency was not confirmed: a read index sends heartbeats itself, and the
difference was within the noise.

**Timers.** The library's timer wheels wake every millisecond, and its election timer checks for
silence only once per timeout. Three alternating runs, at a load average of 60 to 100:

| | Library's timers | Ours |
|---|---|---|
| Idle CPU of the leader, with JIT compilation still running | 15.2, 15.6, 18.0% | 6.8, 8.0, 8.6% |
| Slowest of 10 failovers after SIGSTOP | 1.27, 1.02, 1.10 s | 1.01, 0.89, 0.69 s |

**Election backoff.** With a delay of 450 ms injected into every term write, and an election timeout
of 300 ms, no leader was elected in 40 s: an election needs three such writes in a row. With a vote
timer that doubles after each failure, clusters of 3 and 5 elected leaders.

**Leader step-down.** At a load average of 91, a leader stepped down twice because responses were
500 ms late, and was re-elected itself. It now waits 1 s. No read depends on that time. A leader also
grants pre-votes when its oldest counted response is stale, which let a returning follower depose it.
It now denies them all; the test for that fails without the rule.

## A bug in the library

The random fault test failed on its first run with 5 voters: one follower never caught up. If a
follower rejects an earlier append after the leader has begun a snapshot install, `Replicator` drops
its in-flight requests but stays in the state `Snapshot`, and ignores the install's response.

Turning such a rejection into an error in our RPC client was rejected: the replicator reorders
responses under its own lock, so a race would remain. Restarting the replicator needs the node's
private lock. `StalledReplicators` instead detects exactly that state,
and restarts probing. The first regression test passed without the fix, because the two rejections
must arrive in one order. The present one forces that order, and fails without the fix.

## Known limits

- Entries stay in memory until applied, up to twice the snapshot threshold. If, after a restart of
  every voter, a majority lags by more than that beyond the leader's snapshot, the leader cannot commit.
  That needs a log far past the threshold, as after snapshots that keep failing. This comes from
  reading the source and was not reproduced. It is why the threshold is 128 MiB.
- After a long download, the leader may have compacted the next entries, and the follower downloads
  another snapshot. That converges only if changed files transfer faster than they are written. It was
  not measured at hundreds of GB, or under sustained writes.

## Isolating the workarounds

A design review found 23 of the module's 64 files importing the library, ten interventions in its
behavior, and no list of them. One that was missing, for the pre-vote from outside a stale
configuration, cost a cluster its leader ([membership changes](membership-changes.md)).

| Option | Verdict |
|---|---|
| Write our own Raft | Rejected: all the fault evidence belongs to this one |
| Patched copies of `NodeImpl` and `Replicator` | Would replace four workarounds, but means owning the library's two central classes. Not tried |
| One package tree for the library, one package for the workarounds | Chosen. [The table](#the-workarounds) lists them |

`storage` now has its own entry type, and two adapters implement the library's storage interfaces. The bytes on disk
are unchanged. The two classes that sat in the library's package use reflection instead, which also removed the capture of
the replicator group from an unrelated callback. The price is that a renamed member fails at run time rather than at compile
time; each has a test that reaches it. The review expected about 150 lines fewer. The adapters made the module longer instead.

## The workarounds

| Class | The library | Workaround | Test |
|---|---|---|---|
| `StalledReplicators` | Stops replicating to a follower that rejects an append during a snapshot install | Resets the replicator by reflection, checked every 100 ms | `SnapshotTest` |
| | Never adds a voter that catches up before the leader waits for it, until the next write | Repeats its check by reflection | `StalledReplicationTest` |
| `CoveredAppends` | Rejects an append from before the follower's snapshot, and never raises the next index | Drops the entries that the snapshot has. A replica whose snapshot contradicts them stops | `StalledReplicationTest` |
| `MemoryLog` | Keeps each entry in memory until it is applied, so a long uncommitted log never reaches a majority | Evicts synced entries by reflection | `StalledReplicationTest` |
| `CompactionBarrier` | Takes an entry that is compacted during its read for corruption | Wraps the replicators' log manager, and delays the deletion | `CompactionBarrierTest` |
| `NodeLock` | Blocks its getters while it writes the term | Waits 500 ms for its lock by reflection, and then reports no leader | `StalledFollowerTest` |
| `Priorities` | Can build a request with a null id while the election priority changes | Replaces the id's cached text by reflection | `PrioritiesTest` |
| `CatchUps` | Rejects a transfer while a new voter catches up | Cancels the catch-up by reflection | `LeadershipTransferTest` |
| `SuspendSignal` | Takes SIGUSR2, which Flight Recorder needs | Restores the JVM's handler by reflection | `ProfilingTest` |
| `ForgedRequests` | Cannot give up a vote | Handles a vote request from the node itself | `VoteForfeitTest` |
| | Rejects a transfer until the leader has applied its log | Sends `TimeoutNow` directly | `ApplyBacklogTest` |
| | Announces a commit to a follower only after that follower's acknowledgement | A follower handles an empty append with the index of its read | `FollowerReadTest` |
| `VoteRules` | Ignores a stored snapshot in a vote; grants pre-votes as leader | Denies both | `VoteRulesTest` |
| | Denies a pre-vote from outside its configuration | Rewrites the candidate's id if its log is more recent | `MissedMembershipChangeTest` |
| | Lets a node with an uncommitted removal block an election | Rewrites the position of a candidate that has the joint configuration | `InterruptedMembershipChangeTest` |
| `Elections` | Splits the vote when pre-votes cross | Rewrites the granted pre-votes of the higher id | `ElectionsTest` |
| `RaftTimers` | Wakes every millisecond, and times elections regardless of syncs | Timers that sleep, check four times per timeout, and wait for votes in flight | `RaftTimersTest` |
| `ElectionTimeout` | Has a fixed timeout | The options' getter returns one that grows | `ElectionTimeoutTest` |
| `CommitNotifier` | Announces a commit with the next heartbeat | Sends an empty append at once | `CommitNotifierTest` |
| `CommitState` | Exports the commit index only as far as it is applied | Reads it, the term and the configuration by reflection | `FollowerReadTest` |
| `FlowControl` | Lets the log outrun a majority's state machines | Delays acknowledgements | `FlowControlTest` |
| `ProposalFailures` | Has one error code for failures before and after an append | Classifies the message; an unknown one is `OUTCOME_UNKNOWN` | `ReplicationTest` |
