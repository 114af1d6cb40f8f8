# O20. `cluster status` reports no problem for a node with stale token keys

**Found by** an independent tester of the fixes (a model), as a lead from reading.

**How it showed.** After `token rotate` and before the copy, it printed "No problems", although every node rejected new tokens. A node that missed a revocation was not reported either.

**Cause.** Since O8 it authenticates with a certificate, and nothing else showed a node's keys.

**Fix.** `/v1/status` has `token_key_ids`, which it compares with the authority's.

**Cost.** One more field.

**Test.** `DeployedClusterTest`. It used to expect "No problems" after the rotation. It now expects this problem and no outage, and "No problems" after the copy.
