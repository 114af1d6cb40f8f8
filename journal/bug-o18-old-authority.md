# O18. An old `authority/` deploys a revoked key again

**Found by** an independent tester of the operator's tools (a model), as a lead from reading.

**How it showed.** With an `authority/` that was saved before `token revoke`, `deploy` wrote the revoked key to every node directory and printed `copy`. So did `token rotate`.

**Cause.** Both took the authority's key set as current.

**Fix.** A key reaches the node directories before the authority, so an oldest key that none of them has was revoked. `deploy` rejects such an authority before it writes.
`token rotate` and `token revoke` drop those keys. Rejecting any difference would block the repair of an interrupted rotation.

**Second fix.** If `nodes/` is as old, no file of the deployment records the revocation, but the nodes have seen it. The key set now lists its revoked ids. A node keeps
their union in `revoked-keys`, and ignores those keys in any later file. `cluster status` reports an `authority/` that still has one.

A tester of the fix (a model) showed that the record's write blocked a node's main thread on a hung disk, so it has its own thread. That tester also put an old `nodes/` beside a current
`authority/`, after which `token rotate` revoked the current key. A node directory with a key that the authority has revoked is now ignored.

Rejected: `deploy` could ask the running nodes, but it works offline, and an old file can also be copied by hand. Inferring a revocation from a key that disappears
would make one copy of another cluster's file revoke every key for good.

**Still open.** A node with an empty data directory gets only files that were once valid, so it accepts the key. So does a node whose key was revoked by 0.4.0 or earlier.
`known-bugs/operations/emptied_node_accepts_key_of_old_deployment.py` shows the first.

**Cost.** One optional member of the key set. An older key file no longer undoes a revocation.

**Tests.** `DeploymentTest.authorityFromBeforeARevocationDoesNotRestoreTheKey`, `DeployedClusterTest`.
