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

**Third fix.** A node with an empty data directory got only files that were once valid, so it accepted the key. Now each request between nodes names the sender's
keys, and the response names those that are revoked. A read is checked again before its response. An empty cache has only data from such responses, so it has
no window. A store learns from its probes of the others, which it repeats every 500 ms while they fail. Revocations spread only in responses, since a host runs beside untrusted jobs.
Sending the whole revoked list was rejected: it grows without a bound. A tester of the fix (a model) showed that `cluster status` then missed a stale file, so a node also reports the ids that its file lists.

**Still open: a revocation by 0.4.0 or earlier.** Such a file lists no revoked ids. The upstream infers the revocation if the node also has a newer key that it knows, since
keys leave oldest first. That leaves a node with only key A below an upstream with only key B. Keys have no time and no order outside a file, so these inputs also arise
if A replaced B, and the upstream has the stale file. A must be rejected in the first case, and accepted in the second. Refusing both would let one upstream
node with a stale or foreign file stop every cache below it. `known-bugs/operations/node_accepts_key_revoked_by_earlier_release.py` shows it.

**Cost.** One optional member of the key set, and a header in each request between nodes. An older key file no longer undoes a revocation. A node that lacks the
new key rejects every token once its upstream has the revocation.

**Tests.** `DeploymentTest.authorityFromBeforeARevocationDoesNotRestoreTheKey`, `DeployedClusterTest`, `StaleTokenKeysTest`, `TokenVerifierTest`, and `RevocationTest`, which also has the hung disk.
