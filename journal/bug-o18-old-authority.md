# O18. An old `authority/` deploys a revoked key again

**Found by** an independent tester of the operator's tools (a model), as a lead from reading.

**How it showed.** With an `authority/` that was saved before `token revoke`, `deploy` wrote the revoked key to every node directory and printed `copy`. So did `token rotate`.

**Cause.** Both took the authority's key set as current.

**Fix.** A key reaches the node directories before the authority, so an oldest key that none of them has was revoked. `deploy` rejects such an authority before it writes.
`token rotate` and `token revoke` drop those keys. Rejecting any difference would block the repair of an interrupted rotation.

If `nodes/` is as old, or absent, no file records the revocation. `cluster status` then reports the difference from the running nodes ([O20](bug-o20-stale-token-keys.md)).

**Cost.** None.

**Test.** `DeploymentTest.authorityFromBeforeARevocationDoesNotRestoreTheKey`.
