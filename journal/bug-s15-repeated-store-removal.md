# S15. A paused node repeats an old `store remove`

**Found by** an independent tester of stalls (a model).

**How it showed.** A cache that resumed forwarded a removal again, after the store had been added back.

**Cause.** The request had only a name, so it was safe to repeat only until the next change.

**Fix.** The membership has a version: the leader's term and its count of finished operations. The command lists first, and sends
`expected_version`. An outdated request succeeds if its state holds, and is rejected otherwise. Only the running command lists again. The
first node adds a version to a request that has none, so such a request is unprotected only against a pause of that node.

**Cost.** One more request for each operation, and two optional fields.

**Test.** `StoreMembershipTest.rejectsDelayedRemovalAndUnknownField`.
