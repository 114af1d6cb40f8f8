# Q5. A blame that outlasts its deadline makes no progress on a retry

**Found by.** An independent tester of leads on nodes (a model).

**How it showed.** The blame of a file with 150,000 underived versions, or of a stack with 70,000 ranges, never completed.

**Cause.** The walk back to a stored version kept nothing, and the cache of drafts' blames could not hold 65,536 ranges.

**Fix.** The walk keeps a checkpoint every 512 versions, checks the deadline, and continues from the oldest checkpoint. `DraftBlames` weighs by bytes, and always keeps its newest entry.

**Cost.** A long history is walked twice.

**Test.** `BlameServiceTest.walkThatRunsOutOfTimeResumes` and `stackWithManyRangesResumes`.

**Open.** On a real store with a busy follower, 150,000 underived versions still had no blame after seven requests in 56 s. How many requests they need was not measured.
