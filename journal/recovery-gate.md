# The recovery gate

## Problem

Every Raft library that was tried earlier loses an acknowledged write when a voter returns with an old
or empty disk. It happens here too: with the gate's sufficiency rule disabled, the tests with a wiped
and a rolled-back disk both end with `["old"]` in place of `["old", "acknowledged"]`.

The earlier design probed both peers once, for three voters, and left five questions open.
`docs/consensus.md` describes the result.

## The open questions

**Five voters.** Waiting for all peers is safe, but one dead store would then keep every restarted
store out. The candidate shortcut was three recovered peers that include the highest term's leader.
**That is unsafe by itself.** The silent peer may be a candidate that holds the forgotten vote. The
recovered replica helps the old leader commit, and the candidate then wins with that vote and one more,
without the entry. The options were:

- Raise the term at each such recovery. The forgotten vote's term has no known limit, and it would
  depose the leader.
- Attach incarnation numbers to votes. They need an order, which an empty disk lacks without a clock.
- Have the responders deny the silent peer their votes until they have probed it. They finish the probe
  on the recovering replica's behalf. This is `VoteFence`; it needs no storage and no election.

**A leader that counts an acknowledgement from before the rollback.** A leader reports its last entry
in memory, not on disk, because it sends entries before it syncs them. That is also why one round is
not enough: an entry can commit after its surviving holder was probed, and then vanish from the leader
in a plain crash.

The first implementation took the bound from the second round alone, on the guess that a later round
can only be better. Every test passed. **Spin found a lost write** with 3 voters and 3 restarts, after
64 million states: the same race fits inside the second round. The bound is now the maximum of both.

**A bound that names an entry that was never committed.** While it catches up, a replica repeats the
probes and keeps the lower bound. A renewal is as safe as a restart.

**Re-replication by the same leader.** A rejected heartbeat rewinds SOFAJRaft's next index, so this
needed only a test. The gate adopts the highest term without exceeding it, so the leader stays.

**Membership.** The voters to probe come from the most recent log among the answers, both sets during
joint consensus. The fence covers every node that did not answer, known or not. Two hazards came from
reading the library. An empty replica that replays an old single-voter configuration would elect
itself without sending a message, so candidacy is disabled in the node rather than filtered in the
transport. And a leader that removes itself counts itself in a read index of the new voters, so
self-removal is refused, and a node elected during its own removal serves nothing.

**Peers gone for good.** `raft.lost_stores` removes them from the required answers. It does not force a
smaller quorum: that could drop committed entries under the same epoch, and a restore covers that case.

## Model checking

Spin, with hash compaction, on a shared machine. "Fixed candidates" means that only node N runs for
term N.

| Voters | Terms | Restarts | Restriction | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 1 | none | 5.7 million | safe |
| 3 | 2 | 3 | fixed candidates and restart order | 10.7 million | safe |
| 3 | 2 | 3 | none | 233 million, 15 minutes | safe |
| 3 | 3 | 2 | none | 226 million, 15 minutes | safe |
| 5 | 2 | 1 | fixed candidates and restarting node | 24.7 million | safe |
| 5 | 2 | 2 | the roles and timing of the vouching counterexample | 146 million | **incomplete**: no violation when stopped after 1,000 s |

The incomplete run spent its states on fences of nodes that never run for leader, and on fence terms that
no candidate could tell apart. Without those (`FIXED_CANDIDATES`), every counterexample is still found, and:

| Voters | Terms | Restarts | Restriction | States | Result |
|---|---|---|---|---|---|
| 5 | 2 | 1 | fixed candidates; any node restarts | 12.8 million | safe |
| 5 | 2 | 2 | the roles and timing of the vouching counterexample | 43.7 million | safe |
| 5 | 2 | 2 | fixed candidates; two other nodes restart at any time | 196 million | **incomplete** at 7 GB, no violation |

Pruning the states in which no violation can follow did not complete the last row either (229 million
states at 8 GB, with a second restart of the same node allowed too), so it is not in the model.

The two 15-minute runs need 9 GB, and are not in `spec/check`. The next table predates the reduction.

| Rule removed | Voters | States until the counterexample |
|---|---|---|
| The whole gate | 3 | 14 |
| Giving up the vote of the highest term | 3 | 21,905 |
| The second round | 3 | 869,254 |
| The first round's bound | 3 | 3.9 million |
| The vote fence | 5 | 384,424 |
| The leader among the responders | 5 | 6.0 million |
| Responders must be recovered | 5 | 8.0 million |

The first model chose a node and a peer in one process, and spent most transitions on steps that were
not enabled. One process per voter cut the transitions per state from 17 to 4. An early counterexample
with three terms was an error in the property: it required a leader to hold entries that committed only
in a later term.

Not modelled: snapshots and the override. They have tests and the arguments above only. Membership
changes were not modelled either, and the argument above was wrong: see [membership changes](membership-changes.md).

## Tests with real replicas

`RandomFaultTest` partitions, wipes, rolls back and restarts a random minority under writes, reads and
snapshots. Two runs of 150 rounds with 3 voters and 150 with 5 lost no write and gave no stale read. Its
replicas share a process and stop cleanly, so it covers neither power loss nor SIGKILL.

## The runs of `spec/check`

`spec/recovery_gate.pml` has fixed voters, and interleaves single votes and probes:

| Option | Voters | Terms | Restarts | Restriction | Rules removed |
|---|---|---|---|---|---|
| `--quick`, in CI | 3 | 2 | 1 | None | The whole gate, the vote forfeit, the fence |
| | 3 | 2 | 1 | The restart [replaces a machine](../docs/consensus.md#replaced-machines) that keeps running | The registration |
| None | 3 | 3 | 1 | None | The second round, the first round's bound |
| | 3 | 2 | 3 | One candidate a term; each voter restarts once | |
| | 5 | 2 | 1 | One candidate a term | |
| `--full` | 3 | 2 | 2 | None | The leader among the responders, recovered responders |
| | 3 | 3 | 2 | None | |
| | 3 | 2 | 3 | None | |
| | 3 | 3 | 1 | The restart replaces a machine | |
| | 3 | 2 | 2 | The first restart replaces a machine | |
| | 5 | 2 | 2 | One candidate a term; two other voters restart while both terms have a leader and nothing is committed | |

`--quick` checks a read in its runs of three voters. It removes the read's quorum, its open gates, the leader's first commit, the leader's
configuration, and the list of processes. Only five voters need that list; without an option they are checked with it, as are reads during growth and a leader's removal.

`spec/membership.pml` has joint consensus, and takes an election or a round of probes as one step. Three voters add a fourth,
and then grow to five or remove one. "Elections" also checks that a running quorum can elect a leader.

| Option | Change | Terms | Restarts | Restriction or check | Rules removed |
|---|---|---|---|---|---|
| `--quick`, in CI | Remove | 2 | 2 | None | Configured stores, pre-votes from outside the voters |
| | Remove | 2 | 1 | Elections | |
| None | Grow | 2 | 2 | Two given voters restart after both changes | Peers' configurations, a removed voter's vote, the bound from voters only |
| | Grow | 2 | 1 | Elections | |
| | Remove the first leader | 3 | 1 | Elections | |
| `--full` | Grow | 2 | 2 | Restarts follow both changes | |

## The rules of 0.7.0

1. **Probing.** The replica only responds to probes. It asks its peers, in two rounds, for their term,
   last log position, voters and configured stores. Each round needs a response from one of these:
   - every voter of the most recent log, and every store that any responder is configured with;
   - a majority of voters whose gates are open, including the leader of the highest term.

   It adopts the highest term and forfeits its vote in it. The highest position of a voter or a leader is its bound.
2. **Catching up.** It accepts entries and snapshots, starts no election, and votes only for a log
   that reaches the bound. It keeps probing, and lowers the bound if no peer has that entry any more.
3. **Open.** Its own log has reached the bound. As a follower it stays `RECOVERING` until it has
   also applied what the leader has committed.

A peer that did not respond might be a candidate that holds a lost vote. The replicas that did
respond deny it their votes until they have probed it, and then through the term that it reports.

The most recent log can be stale: its holder missed a membership change, and the voters that stored the change have lost
it. The configuration files then still name the added stores. A store that the log has removed is awaited too while it is
configured, since it may have been added again.

A round in which no responder has a log does not count, until `piton cluster init` has told this process that the cluster is new. So stores that have
lost their data write no entry, and an empty store that is configured alone waits for its peers. After such a round, a process counts only a majority of open gates
with their leader, so it does not elect the first disk that returns.
Before its two rounds, each process registers as the newest of its name with the same set of peers. They sync that, and pass it on in
handshakes and probes. From then on the votes, entries and acknowledgements of an earlier process count for nothing. If that process
still runs, it logs `another process has replaced`, and starts its gate again.
