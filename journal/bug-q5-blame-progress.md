# Q5. A blame that outlasts its deadline makes no progress on a retry

**Found by.** An independent tester of leads on nodes (a model).

**How it showed.** The blame of a file with 150,000 underived versions, or of a stack with 70,000 ranges, never completed.

**Cause.** The walk back to a stored version kept nothing, and the cache of drafts' blames could not hold 65,536 ranges.

**Fix.** The walk keeps a checkpoint every 512 versions, checks the deadline, and continues from the oldest checkpoint. `DraftBlames` weighs by bytes, and always keeps its newest entry.

**Cost.** A long history is walked twice.

**Test.** `BlameServiceTest.walkThatRunsOutOfTimeResumes` and `stackWithManyRangesResumes`.

**Second fix.** With only that, 150,000 underived versions had no blame after seven requests in 56 s in one run, and needed two requests and 15 s in another. Two causes remained. The derivation ran only while a request waited. And any completed derivation of an earlier version, such as each step of the follower, discarded the path's checkpoints. Those now stay, and a second thread of the store completes each interrupted derivation, in turns of 8 s. At a load average of 75, the first request was a 503, and the next, 15 s later, took under 0.1 s. This costs up to one more core. The test is `derivationThatRunsOutOfTimeCompletesWithoutAnotherRequest`; `walkThatRunsOutOfTimeResumes` now runs the follower between its requests.

**No fix exists** for the first 503. An exact blame needs one diff for each version, and a request must end within 8 s.

**Third fix.** The script still got seven 503s in some runs and passed in others, by how much the caches had derived during its import. With the caches
stopped, 0.4.0 took 52 s and 0.3.0 41 s, at load averages of 70 to 100, so it was no regression. Thread dumps showed the cause: on a request's virtual thread, each
version costs two scans and a write, and each of those is a hand-off to another thread. The store's own thread needs none, but a client that retries at once
keeps the derivation from it. A long derivation now runs each 512 versions as one call on a platform thread. The same run took 14 s, and 46 s without the fix, both at a load average of about 55.
A request whose disk hangs inside such a call waits for the disk, as it did in a scan. The test is `BlameFollowerTest.longDerivationLeavesTheVirtualThread`.
