# Checking the protocol of local reads

## Problem

Local reads rest on clocks, and their failures are windows of a few milliseconds after a fault. The first design had only an argument and
a simulation of itself. The state machines in `api/visibility` differ from it: they have no lower bounds and no ageing, a poll is an ordinary
read, and the policy changes at run time. They have two checks.

| Check | Covers | Omits |
|---|---|---|
| `spec/local_reads.pml` | Every interleaving, for small constants and runs of any duration | Drift, several samples, the detection of contradictions, the Java code |
| `VisibilitySimulationTest` | The real state machines, with drift, in a cluster of 17 nodes | Threads, real Raft, and the code in `cache` and `store`, which it imitates |

## Faults found

Neither check found a stale read in the timing rules. These came from reading the code for the model, and from unit tests:

| Fault | Effect | Evidence |
|---|---|---|
| A random 64-bit schedule id did not fit a signed varint | Half of all leaderships failed every read | `VisibilityEncodingTest`. The simulation passes objects, so it missed this |
| `onLeaderStart` forgot a proposal, but a failed handover restarts a leadership in the same term | The proposal commits while a new schedule is in effect, and a read misses an acknowledged land | `NO_PROPOSAL_AFTER_HANDOVER`, `VisibilitySchedulerTest`. 2,000 seeds missed it |
| The store read its term after `findProposal` | A proposal that stalls for two elections skips the wait for the schedule between them | `NO_PROPOSAL_TERM` |

## The Spin model

A model with absolute clocks and explicit messages was estimated at 10^8 states or more for ten ticks, and was not written. Three reductions
make runs of any duration finite:

- Each property relates one batch to one read. The batch is shown at the earliest time allowed, and a read is an assertion in every state.
- A horizon is a minimum over samples, so one sample of any age covers loss, reordering, pauses and restarts.
- Times are relative to the leader's clock, and saturate.

The first version stopped a cache's clock tick by tick and had wider ranges: 597,000 states for two terms, with a truncated search. A clock
that can stop now has the lowest bound at once, and the same search has 118,000.

No configuration has a violation. The delay is 1 or 2 ticks and the credit 0 or 1. Every one checks that an acknowledged land is in later reads.

| Paths | Further property | Terms | Policy changes | Schedules | States | `spec/check` |
|---|---|---|---|---|---|---|
| Symmetric | Global order | 2 | 0 | 2 | 117,693 | `--quick` |
| Symmetric | Global order | 1 | 2 | 2 | 488,631 | `--quick` |
| Below the declaration | A host's order | 2 | 0 | 2 | 160,797 | `--quick` |
| Symmetric | Global order | 2 | 1 | 2 | 2,366,106 | Default |
| 0 up, 2 down | A client's order | 2 | 1 | 2 | 4,141,493 | Default |
| 2 up, 0 down | A client's order | 2 | 1 | 2 | 1,552,623 | Default |
| Below the declaration | A host's order | 2 | 1 | 2 | 3,265,954 | Default |
| Symmetric | Global order | 3 | 0 | 3 | 500,984 | `--full` |
| Symmetric, with jitter | Global order | 2 | 1 | 2 | 2,956,375 | `--full` |
| Symmetric, twice the ticks | Global order | 2 | 1 | 2 | 21,590,392 | `--full` |
| Symmetric | Global order | 2 | 2 | 3 | 14,743,559 | `--full` |
| Below the declaration | A host's order | 2 | 2 | 3 | 20,345,178 | `--full` |

### Removing rules

Each of the 24 removals has a counterexample. Eight run in `spec/check --quick`, whose part for this model takes 10 s. With `--full` it takes 5 minutes.

| Removed rule | The case that it covers |
|---|---|
| The host's horizon; the region cache's | The other's clock stops |
| The central cache's horizon; start + delay without one; start + delay as a sample's minimum; release only from responses that list the tip | The leader's clock stops |
| The leader's own time as a minimum | The central cache's clock stops |
| The limit of a response's completeness; the wait for the release; hiding the feed | Normal operation |
| The credit in the acknowledgement; the credit in the expiry | Paths below the declaration. With symmetric, true paths the expiry's credit is not needed |
| The newest tip returned; the first response's newest tip after a start | Paths below the declaration |
| The read index; the start before the read index; the wait after an election; `onLeaderStop` before a later term's batch | A deposed leader |
| The wait before a proposal; no schedule during one; remembering it after a failed handover; its version; its term; checking the policy after reading the tip | A policy change |

The three documented limits have counterexamples too: two clocks that stop, a client's order under a false declaration, and the global
order on asymmetric paths.

## The simulation

A seed selects the paths (round trips of 4 to 200 ms, symmetric or not), jitter, loss, the land rate, a true or false declaration, and a subset
of nine kinds of fault for 4 s. All machines of one tier may freeze, repeatedly. In 5% of the seeds another tier may freeze 12 s later.
A read begins as soon as a batch becomes known in a region, since that is when a stale result is possible.

Seeds 1 to 50,000 had no stale read, and lands and reads resumed in all of them (12 minutes of CPU). The default is 100 seeds, and the
class takes 3 s. Without faults, at 50 lands/s and 80 ms, 3,297 of 3,330 remote reads were local; 0.2% of the exchanges between stores stall in that run.

Faults planted in the simulated nodes, as seeds with a stale read out of 400:

| Planted fault | Random kinds of fault | Only the kind that exposes it |
|---|---|---|
| No host horizon; no cache horizon; none at the leader | 13; 11; 10 | 72; 53; 57 |
| No wait for the release; no credit in the acknowledgement | 276; 111 | 220; 115 |
| No read index; start after the read index | not counted; 1 | 340; 39 |
| No policy check after the read index | 5 | 22 |
| No newest tip; no start tip | 1; 0 | 12; 12 |
| Any machines freeze; clocks slewed by 8.3% | 49; 122 | 212; 126 |

A wrong guess: a declaration that is always too high would test a false one. It mostly tests the quarantine, since the first response
contradicts it and no credit is taken. The harmful case is a path that becomes shorter after a release. For the last column, paths also shorten
under an otherwise true declaration, and a deposed leader may pause.

### Mutations of the state machines

Of 22 mutations, the unit tests caught 20, and 2,000 seeds caught 14, including the other two. Omitting the allowance for drift gave 54 stale
runs. The eight that those seeds missed:

| Mutation | Reason |
|---|---|
| The leader accepts a horizon of another schedule | Rare: 1 of 12,000 seeds |
| No eviction of samples; no detection of contradictions | Either one ends the effect of a freeze. Without both, 1 of 12,000 seeds fails, when a second tier freezes |
| A forgotten proposal | The second fault above |
| No quarantine; a credit without a sample | They limit the harm of a false declaration. No promise rests on them |
| The leader's start is no minimum of the horizon | Equivalent: its response has the tip that is visible when it is sent |
| A tip is pruned once visible | It only delays acknowledgements |

## Assumptions that the checks made precise

- A freeze may include any machines of one tier. A host and its region cache must not freeze together, nor the leader and the node that sends it a
  horizon. After a freeze, a node's bounds stay wrong until a response contradicts them or they are evicted, which takes a host up to 8 s.
- The simulation declares 0.05% less than the true round trip, so that the declaration holds on the slowest clock.
