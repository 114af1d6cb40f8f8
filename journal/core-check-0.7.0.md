# Independent check of the core of 0.7.0

**Problem.** The cluster version, `piton cluster init`, reads of main on a follower, stores in three regions, Git ids and the caches' disk were all new. A model that wrote none of
that code read it, recorded clients under faults, and checked the record against the requirements, `guarantees.md`, `regions.md` and `git.md`. It then wrote the fixes, which nobody else has reviewed.
The machine's load average was 20 to 250 on 32 cores, so only the loss of a region was timed.

## Promises and checks

| Promise | Check of the record |
|---|---|
| An acknowledged land, push or draft stays | It is on the final main at its sequence. `piton verify` passes on every store |
| Main is linear, and nothing is overwritten or lands twice | A replay of main against every request. Each 409 has a cause, and no `landed: no` landed |
| Main never goes back, for Git too | No read or advertisement is below a sequence that any client had seen before it began. Every store is asked just after each land |
| A checkout is one changeset, and bytes are exact | Archives, checkouts and clones equal a model of that changeset |
| One commit id, for ever | `git_id`, `git:COMMIT` and clones agree on all nodes, and after a restore |
| Known ids work in an outage | The same requests to 0.6.0 and to 0.7.0, without the store |
| One history | `init` is repeated, raced, and run on emptied stores |

## Runs

| Run | Load and faults | Result |
|---|---|---|
| 2+2+1, round trips of 30, 80 and 120 ms | 26 faults: stores killed, paused, emptied and rolled back; a deposed leader that resumes while cut off; regions killed or cut; changes of voters; 6 downloads of snapshots. 24,683 requests, 2,492 changesets, 3,362 Git refs, 397 fetches | No violation |
| The same, from 0.6.0, where each restart upgrades a node | 18 faults, 19,378 requests, 2,118 changesets | No violation |
| The same, with `leader_region`, and Git pushes that are repeated and raced on any node | 18 faults, 8,112 requests; 203 pushes answered with a land, and 99 with a conflict | No violation |
| The same after all fixes, with pushes | 24 faults, 8,371 requests; 260 pushes answered with a land | No violation |
| 2+2+1 at 80 ms: a region killed, cut off, cut in each direction, and slowed | 6 faults, once each, 10,957 requests, at a load average of 30 to 41 | No violation. The other regions stalled for at most 1.2 s, and a region that was cut off served known ids |
| Git against `git upload-pack` | 399 fetches in random sequences of depths, filters and both protocols, on a history with merges and odd names. 25 checkouts and 25 views compared; 1,200 mutated requests; a restore. Twice more after the fix, with about 300 fetches each | Finding 2 |
| A mirror, an anchor and a restore | Signed, Latin-1 and malformed commits; stacks, squashes and reverts; hints without a lazy fetch | Findings 4 and 5 |
| Three tiers of caches, with disks of 16 to 256 MiB | 83 rounds, with 38 damages of 10 kinds to `.frames` and `.index` files, running or stopped; 7 full disks; 31 kills; 7 pauses. 3,229 verified reads. After all fixes, 28 more rounds and 1,338 reads | No wrong byte, and no node exited |
| An outage | 600 requests to each release | Finding 3. After its fix, 0.7.0 served 264 of 300, and each of the 206 that 0.6.0 served |
| The regression scripts of the stores, operations, records and power loss | 56 scripts | 55 pass. One cannot set up its case: while the only store is paused, `piton land` exits 4 and not 5, apparently because it now reads the base's attributes before it sends |

## Findings

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | Without a record in `authority/`, `init` gave permits store by store. If the last one refused, it exited 1, but the others elected a leader, and a second run began an empty main | Every store can refuse before any gets a permit | `HistoryIdentityTest` |
| 2 | A commit whose author has a CR had time 0, so `--shallow-since` silently stopped there | Only LF ends a header | `GitCommitHeaderTest` |
| 3 | Without the stores, `show`, `log` and `blame` of a change from before 0.7.0 were a 503, even on a cache that had just served them. `show` of a draft took 7 s | A node keeps such proposers. One that no store provides is null after 3 s, as `git_id` and `state` are. A watch still waits, since it delivers an event once | `ProposerTest`, `ShowOutageTest` |
| 4 | `git fetch origin COMMIT` fails in an outage: to follow tags, Git lists every ref | The manual names `--no-tags`. A list without main would make a clone empty | |
| 5 | After a restore and the import of the mirror, the next export added an empty commit, so the mirror's later ids differed from the remote's | The export omits it if the parent is the changeset's commit and has its tree. That needs sealed ids, since an export must not seal them | `MirrorParentTest` |

## Not fixed

- If an import has a name that starts with `%git%`, or a non-UTF-8 one of over 189 bytes, a mirror and the remote have different ids from the first land. `git.md` has the remedy.
- `--shallow-since` can give another history than Git's server does: in 6 of 55 such fetches, all into a clone that had history, and 5 of them with more commits. Every clone was connected. The cause was not established. Wants that are older than the limit were left out of that count.
- A grep or diff that misses in an outage can take 15 s to fail, as in 0.6.0.

## Wrong guesses

- That a checkpoint could hold derived Git ids beyond its tip. The columns are flushed atomically.
- That a follower could confirm a deposed leader's commit index. The report of any voter of the later term denies the quorum, and a closed gate sends none.
- That all differences with `--shallow-since` were Git's own treatment of merges. The first one examined was finding 2.
