# Upgrading a running 0.1.0 cluster

A model that wrote none of the changes since 0.1.0 upgraded real processes on loopback, node by node: 3 stores, 2 central caches,
2 region caches and 2 hosts. They held an import, stacks, an upload, names and symlinks that are now refused, a workspace and a backup.
Eight clients landed, repeated each land, rebased and read, over HTTP and with the 0.1.0 command.

## What failed

| Fault | Seen | Fix |
|---|---|---|
| An upgraded leader wrote entry type `06` for the land of a draft | Both followers of 0.1.0 stopped, and main was down until both were upgraded | The leader writes types `01` to `04` while a voter's probe answer is that of 0.1.0 |
| A replayed land had a new binary answer | Every cache or client of 0.1.0 reported an unknown outcome on each repetition, for good. Hedged first attempts did too | The sender asks for that answer with `version=2` in its content type |
| An upstream's 404 for an unknown call was passed on (found by reading) | It would claim that a Git commit or a draft is absent | A 503 that names the nodes |

The last two required opposite orders: caches before stores for the replay, and stores before caches for a rebase's `stage-draft`.

## Options

- Only document "the leader last". One election during the upgrade would still stop a majority.
- Treat a voter that has not answered as outdated. One dead store would then block rebases after every restart.
- Expire the mark of an outdated voter. A store that wins an election just after a partition could then write a new type before its next probe.
- Drop type `06`. A store of 0.1.0 does not record a land's log index, so replicas that migrate at different entries would number events differently.

Once the log has a draft update, an outdated voter is ignored: it stops at that entry anyway, and the event of an `03` land could
overwrite another event of a rebase's entry.

## After the fixes

| Run | Acknowledged lands | Errors besides a draining node's 503 |
|---|---|---|
| Stores, then each tier below | 2,207 | None |
| The same, with an upgraded leader over two followers of 0.1.0, one of them emptied | 2,884 | None |
| Hosts first | 2,885 | Rebases got the 503 until the last store was upgraded |
| An upgraded, empty store receives a snapshot of 0.1.0, and migrates it | 1,347 | None |

A store of 0.1.0 that receives an upgraded leader's snapshot stops. After its own upgrade it caught up, and `piton verify` found no problem.
The CI guide, the agent guide and the SDK example of 0.1.0 ran unchanged against the upgraded cluster.

## After the read of main, the feed and the log entries changed

The trial was repeated on a deployment of 13 nodes on loopback: 3 stores, 2 central caches, and 2 regions with 2 caches and 2 hosts each. It held
pytest's 7,979 changesets. Four writers landed, two of them through a rebase, and repeated each land in the other region. Readers on every
node checked that no read was older than an acknowledged land or an earlier read, and a watch that no sequence was skipped.
After the upgrade, local reads were turned on with a true declaration, changed to a false one, and turned off, under the same load.

| Run | Lands, each on main once | HTTP reads | Reads by the 0.1.0 command | Violations | Slowest call during the restarts |
|---|---|---|---|---|---|
| The documented order | 6,688 | 20,780 | 4,704 | 0 | 0.31 s |
| An upgraded leader over two followers of 0.1.0 | 7,055 | 20,946 | 4,769 | 0 | 0.32 s |

One call of the second run took 2.6 s after the upgrade, at a load average above 50. In both runs the backup of 0.1.0 was restored and verified,
both commands landed from its workspaces, its guides and its SDK example ran, and `piton verify` found no problem.

The first run found one fault. With local reads on, `cat`, `checkout` and the SDK of 0.1.0 failed against a region cache, a central cache or a store with
"the encoding has trailing bytes" and an exit code that invites a retry: the response ends with the leader's schedule. The manual said only that they need a host.
A client needs just the tip, which is the one that `/v1/main` returns, so a sender without `version=2` now gets no schedule. In the second run they
worked against every role. A node of 0.1.0 gets a 503 instead, since it cannot tell a pending tip from a visible one.
