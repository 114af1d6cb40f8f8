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
