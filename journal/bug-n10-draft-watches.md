# N10. One subject's idle watches of drafts delay every read of main

**Found by.** An independent tester of the limits (a model).

**How it showed.** 26,000 distinct watches of drafts delayed reads of main by seconds.

**Cause.** Each is a long poll on the connection that carries reads of main, which has 16,384 streams.

**Fix.** A cache runs at most 8,192 distinct polls, and 6,144 for one subject.

**Rejected.** A separate connection would still need the bound.

**Cost.** Further watches get a 429. At a shared cache the subject is the downstream node, so one token on many hosts can use up the polls of a region.

**Test.** `CacheDraftsTest`.
