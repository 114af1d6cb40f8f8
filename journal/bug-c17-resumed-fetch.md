# C17. A long fetch cannot resume on a cold host

**Found by.** An independent tester of the caches (a model).

**How it showed.** After a failover in mid-stream, the second host answered 503 on every attempt.

**Cause.** It loaded all the content that it then discarded, with no output to restart the deadline.

**Fix.** `resumeFetch` skips content without reading it, and a cache loads the skipped trees in batches. The client sends a resumed fetch up to three times, since those trees stay cached.

**Cost.** In an outage, a broken fetch may take two more timeouts to fail.

**Test.** `SlowLoadTest.resumedFetchLoadsNoSkippedContent`.
