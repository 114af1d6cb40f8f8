# A voter that misses a membership change

## The faults

**A lost land, with 2 of 5 disks lost.** Three stores; store-2 dies; store-3 and store-4 are added; a land is
acknowledged. Stores 0 and 1 return with empty disks, and store-2 with its own. The gate took the voters from "the most
recent log among the answers". That was store-2's, every voter in it had answered, and the three elected a leader without
the land.

**No leader for a running majority.** A follower is cut off while store-3 replaces another store, and the leader dies.
SOFAJRaft denies a pre-vote from outside the voter's configuration. Our vote fence had the same defect: it denies unknown
candidates until it has probed them, and it probed only the voters of the stale log.

## Why the earlier checks missed them

- The model had fixed voters. Membership had one paragraph of argument, which was circular: the answers chose the voters,
  and the voters decided whether the answers sufficed.
- The random schedules changed the voters only while all of them were connected. 414,000 operations and 93 fault episodes
  never held a stale membership.
- The one test with an outdated configuration kept a current log among the responders.
- The model checked safety only, so an election that can never succeed was no error.

## Options for the loss

Three stores with old disks cannot tell themselves from the old cluster. Something that is not on those disks must tell them.

| Option | Verdict |
|---|---|
| Refuse a change while a voter is down | Rejected: replacing a dead store is the main use |
| Forbid adding a removed name again | Makes a removal final and simplifies the rest, but breaks a documented command |
| Also await the stores in the replica's own configuration | Spin: unsafe if only the leader's file was updated |
| Await the stores in any responder's configuration | Chosen. The leader that left a membership was one of its voters, and `store add` needs its file to name the store |

The cost is availability. After a restart of all voters, or of one of two, a store that is configured and down is awaited.
For a store that was never added this is unavoidable. For a removed one it would turn a postponed edit of the topology into
an outage at the next power failure, so I first exempted stores that the log had removed, with a file of past voters.
That exemption was wrong four times:

| Exempt if | Counterexample | Found by |
|---|---|---|
| The log has removed it | Five voters shrink to three and grow back, which one misses | Reasoning |
| Also, a majority of the logged voters is no minority of all named stores | The store that was added again leads the next addition, and only its file names the fifth | Spin, after 7.7 million states |
| The same, with files copied as documented | It is added again, another voter is removed and restarts empty, and one disk of three is lost | An independent review, with real processes |
| Also, every voter answers with a log | The same, with old disks in place of empty ones | The same review |

The model had hidden the third, because I had changed its assumption to count removed stores among the lost minority.
That is not the guarantee that the docs give. With the documented assumption Spin finds it in 137,000 states. For the
fourth I wrote another assumption into the docs. But a store with an old disk is exactly what the gate promises to survive, and
the answers of that scenario are identical to those of a plain restart, so no exemption can be right. I deleted it, with its file and
three conditions. The waiting store names the removed one in its log, and opens once the topology is copied, without a restart.

## Other faults of the kind

| Fault | Found by | Fix |
|---|---|---|
| A leader with a slow disk reports its last entry in memory, but its last synced membership, and so outranks a follower with a later one | Reading | Memberships are ranked by synced position |
| A store that is being added holds an uncommitted entry that every voter lost. It raises the bound and cannot be elected | Reading; Spin confirms | Only voters and leaders set the bound, or a store that has applied more |
| Empty stores with different configurations could start two clusters | Reading | A store starts one only if it lists every store that a peer lists |
| A node elected during its own removal alone stores the last entry. It cannot run, and denies its vote. From two voters to one, that is for good | Reading; Spin confirms | It votes for any log with the joint configuration |

Not fixed: if a leader's last entry reached only the store that it was adding, that store denies its vote to a voter with
the uncommitted joint configuration. With the leader down, three of four then elect nobody until it returns. Letting every
non-voter grant any vote would let removed stores elect a candidate from an old membership.

## The model

Adding five nodes and two changes to `recovery_gate.pml` was not tried: it is incomplete at 196 million states with five fixed
voters. `membership.pml` takes an election and a round of probes as one step each, so the two models do not check races between
single votes or probes and a change. The first version needed 6.2 million states to find the loss, and did not finish the
safe run in 100 s. Committing and opening as early as possible took a four-node run from 7.3 to 1.4 million states.

Three voters add a fourth, and then add a fifth ("grow") or remove one.

| Change | Terms | Restarts | Restriction or check | States | Result |
|---|---|---|---|---|---|
| Remove | 2 | 2 | Elections | 1.4 million | safe |
| Remove | 3 | 1 | Elections | 3.1 million | safe |
| Remove the first leader | 3 | 1 | Elections | 2.8 million | safe |
| Grow | 2 | 1 | Elections | 1.8 million | safe |
| Grow | 2 | 2 | Restarts follow both changes | 9.4 million | safe |
| Grow, awaiting only logged voters | 2 | 2 | Nodes 0 and 1 restart last | 26,000 | two leaders in a term |
| Remove, with the library's pre-vote | 2 | 0 | Elections | 26 | no election |

Not covered: more than two changes, the fence together with a change, snapshots and `raft.lost_stores`. Tests cover
these: `MissedMembershipChangeTest`, `RandomMembershipTest`, `PossibleVotersTest`, and `MissedStoreChangeTest` with real processes.
