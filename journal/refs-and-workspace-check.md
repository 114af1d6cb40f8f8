# An independent check of changed tests, deletions and release branches

By a model that wrote none of the code, on one machine at a load average of 40 to 180, with 3 stores, a central cache, a region cache and 2 hosts.

## Changes to existing tests since 0.6.0

All 59 changed test files were read for removed or altered lines. The verdicts are by reading; no fault was injected to confirm them.

| Change | Detects every fault that it did? | Outcome |
|---|---|---|
| The Raft tests' election timeout, 300 ms to 1 s; 3 s in three cases | No. The product's is 500 ms, so a leader that stalls for 0.5 to 3 s passed. `SnapshotTest`'s pauses of 200 ms did not scale | Reverted |
| The same in `MissedMembershipChangeTest`, which lost its leader at a load of 240 | Yes, for its safety checks, whose wait scales. `MembershipTest` still changes voters under one leader at 300 ms | Keeps 1 s |
| `Conditions`, 30 to 90 s | No. The product has timers of 30, 32 and 60 s, so a lost wake-up that one of them covers passed | Reverted |
| `StoreOutageTest` times plain sockets | Yes: the same flood, limit and errors, and it now includes the connection's setup | Kept |
| `RoutingTest` has no upper bound on probes | Yes. The old wait passed as soon as the count went through its value; `FleetRoutingTest` bounds the probes. The second connection is now checked | Kept |
| `BackupTest`'s proxy sends its headers first | Yes: the body is cut at the same point. The test also covers refs now | Kept |
| `PackSetTest` expects a foreign pack to fail at its first use | Yes. Packs open lazily, and every read goes through the same check | Kept |
| `LargeFetchTest`'s scattered subtrees | Replaced by a tighter bound on writes, and a test that the extent returns | Kept |
| `MissingFilesTest` lets the clock advance before a deletion | It no longer covers a deletion within 10 ms of a build, which now [asks](recorded-inodes.md). That loses nothing | Kept |
| The others | New signatures, added cases, or refusals that became features | Kept |

The price of the reverts: at about 0.3 cores for each process, `ReplicationTest` and `RaftClusterTest` [fail again](cpu-starvation.md).

## Found and fixed

Each exited 0.

| Input | Result | Cause |
|---|---|---|
| `checkout --glob G --rev branch:B`, before B's first land | The workspace landed on main | The revision was replaced by its id, which is a changeset of main |
| `branch:B~N`, or `HEAD` in B's workspace, as `--rev` or `--onto` | The same, and a cherry-pick's draft could land on main | The same |
| `mv src build/old` in a workspace that `cp -r` had copied | Landed as a deletion, with unchanged content | The copy wrote the state first, so each file looked like a later build's. The first fix asked beside any output of the same name; it now needs the size too |
| `mv a build/x; piton status`, and then an editor's rewrite | Landed as a deletion | A status of everything did not record the moves that it had found |

## Moves and deletions

18 kinds of workspace: fresh, by the host or a JVM; copied by `cp -a`, `cp -r`, `cp -al` and `tar`; written by 0.6.0, with and without a later status; reused, in place,
updated, edited, committed, landed and discarded; on overlayfs and tmpfs, and with a mounted `build/`. Each got 29 moves or masks and 12 deletions beside outputs: 738 cases.

| After the fixes | Cases |
|---|---|
| A move stops the land | 438 |
| It lands as a deletion: wholly rewritten, after a copy of the workspace, a checkout by 0.6.0 or a move across file systems, before a command saw the new inode at the tracked path | 35 |
| The same: moved into `.git`, or into a directory that a mount then hides | 36 |
| The same: `ln a build/x; rm a`, which is also what a build's link looks like | 12, and 1 that cannot link |
| A deletion lands without a question | 215 of 216. One asks: an edited file's copy, which a later build left behind |

The second row has no evidence left on disk. Asking for the third would stop every deletion in a workspace that has a mounted cache.
Moves into `.git` and most links [were fixed afterwards](missing-files.md#links-metadata-directories-and-lost-inodes-w55).

## Kills

287 runs of `land`, `commit`, `update`, `rebase` and a reused checkout, with and without `--in-place`, on 200 and 2,600 files, on main and on branches. SIGKILL hit 163 at a
random moment; two of the six workers ran without the daemon and the host, so that it hit the JVM itself. After each rerun the files equalled the expected ones, the server's and a Git checkout, and each change had landed once.

## Tags and branches

| Check | Count | Violations |
|---|---|---|
| Lands on main and two branches, each sent three times with one key to random nodes, during 8 kills of the leader: one effect, none lost, the conflict rule in both directions | 1,802 keys; 1,727 landed | 0 |
| Reads of a tip on every tier, against each earlier acknowledgement and read | 5,670, of which 743 by Git | 0 |
| Three racing creations of one tag, then a read on another node | 207 tags | 0 |
| `piton verify` afterwards | 3 stores | 0 |
| Routes from a branch's draft to main, before and after the branch's first land | 73, twice each | The first two rows of the fixes |
| Random cherry-picks in both directions, with renames, modes and deletions, against Git | 480: 286 clean, 189 conflicts, 5 empty | 0 |
| Writes by JSON and Git with four limited scopes | 46 | 0 |

Two routes are open by design. `rebase --onto branch:OTHER` moves a draft to another branch. A Git commit whose parent is on main lands there when it is pushed there, even if an earlier push made a branch's draft of it.

A full clone became slow once the checks had left 3,000 entries in the root and 8,400 changesets: over 40 s through a host of 256 MiB at a load of 100, with no output from Git meanwhile.
The host was loading the trees' id lists. It was not profiled.

Not tried: `piton mount` of a branch, a real power failure, and partitions.
