# S18. A busy cluster never collects expired uploads

**Found by** an independent tester of the known issues of the core (a model).

**How it showed.** At 50 lands a second and a round trip of 30 ms, every collection was postponed.

**Cause.** A collection takes effect only in the exact state from which it was chosen. The leader waited for a gap between writes, and never made one.

**Fix.** `ProposalQueue` holds new proposals, in order, until those in flight are applied, the candidates are checked again and the collection is
proposed. A timer ends the hold after 1 s, even if the collector is stuck. The collector also takes its turn among the large writes, so none is
prepared twice. A draft that a collection overtook is prepared again by its writer: the router's retries end after 3 s, which made a slow one fail.

The rules of the state machine are unchanged, and safety rests on them alone. Relaxing the expected index was rejected, since releases would apply the entry differently.

**Cost.** While expired uploads exist, writes wait once a minute for about two commits, and at most three times for 1 s.

**Test.** `UploadCollectionTest.collectsOnlyGarbageWhileWritesOverlapAndFailsNone` and `repeatsDraftThatCollectionOvertookAfterTheTimeForRetries`, and
`ProposalQueueTest`. `keepsUploadThatIsRepeatedAheadOfCollection` now proposes its collection directly, since the collector no longer proposes behind an upload.
