# C5. `last_known` is inside a stack

**Found by.** An independent tester of the caches (a model).

**How it showed.** After a cache lagged, its `last_known` named a changeset in the middle of a landed stack.

**Cause.** The feed cut an event after 512 changesets, and caches take the end of an event for a tip.

**Fix.** An event always ends at a former tip, and omits all but its last 512 changesets.

**Rejected.** Marking a cut event as pending cannot be decoded by 0.1.0.

**Cost.** A cache that lags by over 512 changesets discards its recent history and walks the tip.

**Test.** `StoreFeedTest.eventEndsOnlyAtTipOfMain`.
