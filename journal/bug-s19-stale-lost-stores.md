# S19. `raft.lost_stores` loses later lands

Found by an independent tester of the project's records (a model). The lost store was replaced under its name. After one later disk loss, two stores
served main without an acknowledged land. That also happened after the setting had been deleted, if the process had not restarted.

## Cause

The gate exempted the name, whichever disk had it.

## Fix

A declaration expires when a store of that name runs again. Probes carry the known and the expired declarations in both directions, and a store syncs
them before it responds. The replacement's own gate therefore records the expiry on a majority before it acknowledges anything, and a store with an
empty disk learns of it in its first round. A second loss is declared as `NAME#2`.

A declaration that no store has yet started with is unknown to the others, and takes effect at that start. The models do not cover the setting.

## Failed and rejected attempts

Recording the return in the log is too late: the store that misses the later land can miss that entry too.

## Cost

One more file, and two lists in each probe. The expiry needs all stores on 0.3.0.

## Test

`LogRecoveryTest.overrideExpiresWhenTheLostPeerIsReplaced`.
