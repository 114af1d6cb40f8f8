# Independent check of the promises through every interface

**Problem.** The earlier checks of 0.7.0 each covered one area, and cut links with TCP proxies, which lose no packet. Feeds, Git's refs, a host's content and sealing changed after them.
A model that wrote none of the product listed the promises, recorded clients under faults, and checked the record. **It found no lost write and no wrong answer. The 2 s after a region's loss were exceeded in 8 of 70 losses.**

## Method

Five stores (2+2+1), four central caches, four region caches and three hosts each ran in their own network namespace. One process forwarded their packets, with round trips of 40, 90 and 140 ms, or of 80 ms in two runs; a cut dropped them.
About 60 client threads used any node, also one that was cut off. Main moved by about 20 changesets a second on 3,100 files, with a land of up to 1,800 files every few seconds.
The JVMs had 512 MiB and only the C1 compiler. The machine was shared, at load averages of 90 to 250 on 32 cores, so every time below is pessimistic.

The checker is a Python program outside this repository, and shares no code with the server or `tools/checker`. It takes only the order and the ids of changesets from the final main, and computes all content from what the clients proposed.

| Promise | Check of the record | Checks |
|---|---|---|
| `durability` | Each acknowledged land is at its sequence, each draft is listed, and each changeset that a read returned is in the final history. The stores agree, and pass `verify --full` | 225,333 |
| `linear-history` | No gap and no second land of a key. Nothing lands over a change since its base, or after only refusals. Each 409 names exactly paths that had changed | 397,085 |
| `exact-content` | Files, archives, pages from several nodes, checkouts, mounts, clones, blames, logs, diffs and searches equal the model at one changeset. Each 404 is true | 143,908 |
| `monotonic-main`; the same for branches | No read is below what any client had seen before it began | 149,134; 19,019 |
| `explicit-failure` | Only documented statuses and exit codes; errors within 10 s; known ids in a region that is cut off | 35,621; 11,183; 2,063 |
| `atomic-stack` | A stack is consecutive, and no read ends inside one | 169,070 |
| `complete-watch` | A watch that resumes on other nodes has exactly the model's events | 329 |
| Atomic checkout | After an error or a kill, the directory has the old or the new changeset | 193 |
| Drafts | One for each key, in the right state. One of an abandon and a land wins. A rebase equals the model's merge | 25,345 |
| Tags; Git ids | One of two creations wins, and Git lists it from then on. A clone that follows main has the stores' ids, and passes `fsck --strict` | 7,764; 38,986 |
| The warning of a replay | Absent from a first land by the command, Git or MCP, and present in MCP's repetition | 4,133 |
| Access; backup; maintenance | A draft token cannot land. A restore has all that preceded its backup. No host fails a request during graceful restarts or a change of voters | 593; 4; 4 episodes |

| Interface | Reads | Acknowledged lands | Drafts | Tags |
|---|---|---|---|---|
| HTTP | 166,548 | 42,097 | 6,266 | 1,977 |
| The command | 14,602 | 1,945 | 1,743 | 335 |
| Git | 14,097 | 635 | 378 | 90 |
| Mounts | 3,767 | 447 | | |
| The SDK | 2,902 | 1,377 | | |
| MCP | 2,067 | 1,194 | 1,032 | |

Eleven runs, one of them with only HTTP clients, had 42,672 changesets and 127 episodes. The last three, with 38 episodes, ran on `140eab97`.

| Episodes | Faults |
|---|---|
| 61 | A region is killed, cut off for 4 to 12 s, cut in either direction, or slowed to 500 ms |
| 13 | Two stores return with old or empty disks, also while the only other copy of some lands is cut off; all stores are killed |
| 11 | Nodes pause; a deposed leader resumes while cut off; two regions lose only their own link |
| 9 | Voters move between regions, also during a cut; the procedure for a region that stays down; graceful restarts |
| 23 | Caches are damaged, rolled back, killed, or lose their connections |
| 10 | Sealing, with kills or a backup |

## The checker finds planted violations

The checker falsifies one record at a time in 46 to 48 ways, such as a read that is one changeset old in each interface. The last runs detected all. An earlier one missed a stale read, because the planting had dropped the read that proved it stale.
Builds with one defect each, of which the first three ran together, gave these results:

| Defect | Reported |
|---|---|
| A read of main joins a request that is in flight | 194 stale reads |
| The conflict check skips a base that is up to 8 changesets old | 2 overwritten files |
| `LandReplays` keeps the store's mark | 14 false warnings in 40 s. So [that fix](false-replay.md) is what prevents them |
| No recovery gate | 114 acknowledged lands and 34 drafts lost |

`spec/check --full` passed too: 22 safe models and 20 expected counterexamples, the largest with 233 million states.

## Stalls

A stall is the longest time without a successful probe at a host of another region. Each host got 10 reads of main and 5 lands a second.

| Lost region | Round trips | Losses | Reads, s | Lands, s | Over 2 s |
|---|---|---|---|---|---|
| The leader's: killed, cut off or cannot send | 80 ms | 10 | 1.0–1.3 | 1.0–1.6 | 0 |
| The leader's: cannot receive | 80 ms | 14 | 0.9–1.9 | 1.0–2.3 | 2 |
| The leader's: slowed | Both | 4 | 0.5–1.0 | 0.8–1.1 | 0 |
| The leader's: killed or cut in any way | Unequal | 18 | 0.9–2.4 | 1.0–2.6 | 4 |
| Another, in any way | Unequal | 15 | 0.2–0.8 | 0.3–0.8 | 0 |

In three of those four cases, the remaining regions were 140 ms apart. After a heal, the region's own longest gap was at most 1.9 s for reads and 2.4 s for lands.

With proxies, a leader that cannot receive had always stalled main for 1.0 s. With lost packets, its handover varies. The successor lost its election in two of the twelve cases whose logs were read, and main stalled for 2.1 and 2.4 s.
Probably it lacked an entry that TCP had still delivered to another store, which then waits for a whole election timeout. That store could start its pre-vote at once, and save about 0.5 s.
This was not built: on a saturated machine the same rule could depose a leader that has just won. The promise stays, and the README lists the miss as a known issue.

## A last run, on a quieter machine

A twelfth run, on `7971db17` at load averages of 56 to 85, is not in the tables above. It had 14 episodes, 25,581 operations and no violation, also through graceful restarts.
It lost the leader's region nine times, with unequal round trips, and stalled for 0.6 to 2.7 s. Two stalls exceeded 2 s, so **load alone does not explain them**:

- 2.1 s after a kill, 6 s after the previous election. The cause was not established.
- 2.7 s with a leader that could not receive. It started no handover, and stepped down after 1 s; the others, 140 ms apart, then needed 1.4 s. Their reported times to a quorum may still have included the cut that had ended 3 s earlier.

## After the last change of code

Three more runs at `4a2472f8`, at load averages of 10 to 78, had 60 episodes, 93,713 operations and no violation. Each detected all 47 falsified records. They are not in the tables above.
The leader's region was lost 18 times, five of them with unequal round trips, and the longest stall was 1.8 s. That does not explain the longer ones above.

## Reports that were no wrong answer

| Report | Cause |
|---|---|
| 12 writes got a 429 or 503 during a graceful restart and a change of voters, at load averages of 216 to 250 | A new leader completed no land for 2 s and then fell behind; later a sync of 0.8 s caused an election. A repetition at 140 had no failure. The README lists it as a known issue |
| A checkout exited 4, and its directory had the new files | The host was killed after the publication. The promise permits that, and the checker had expected the old files |
| A land of 7 MB failed after 17 s, across two lost leaders | The bound applies to each wait of an upload, and the checker had applied it to the whole request |
| `store compact` took over 80 s | It is [paced](sealing-pace.md) while lands continue, and completed on every store. The 40 s were the harness's own limit |
| Git printed `Authentication failed` for a valid token, three times | Each fell in an episode that killed nodes, and the two that were timed ended within 40 ms of a kill. Probably the node died between the 401 that asks for credentials and Git's second request |

**Not covered:** revocation and redaction, the bucket, full or hung disks, wrong clocks, power loss, mixed releases, 3+3+3, renames and cherry-picks.
