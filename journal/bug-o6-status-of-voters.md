# O6. `cluster status` misses a voter that the topology lacks

Found by an independent tester of the operator's tools (a model). It printed "No problems" for a dead voter that had been deleted from the topology,
and for a store whose `raft.stores` lacked the leader.

## Cause

It took the inventory's stores for the voters.

## Fix

`MembershipProblems` compares the leader's voters with the inventory in both directions, and each store's list with the topology.

## Cost

`/v1/status` of a store has the new field `configured_stores`.

## Test

`MembershipProblemsTest`.
