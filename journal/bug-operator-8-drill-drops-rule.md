# operator-8. After a drill, a restore drops a rule that no history removed

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `trust list` was empty after a restore from the bucket.

**Cause.** Two histories number their policy versions independently, so the drill seemed to have removed a later rule of production.

**Fix.** A rule is kept if the two policies' logs of changes differ at or before its version.

**Rejected.** The drill's first archived policy does not show the fork if that was at version 0.

**Cost.** The logs hold 256 changes, and none from 0.7.0; beyond them the rule is still dropped.

**Test.** `PolicyDenialsTest`.
