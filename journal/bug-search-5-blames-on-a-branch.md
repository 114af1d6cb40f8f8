# search-5. Two blames on a long branch never complete

**Found by.** An independent tester of search (a model).

**How it showed.** Two jobs that blamed different files after 4,500 changesets of a branch got 503s for as long as both retried.

**Cause.** Each step added a whole blame to one cache of 16 MiB, and so evicted the other walk's only progress.

**Fix.** A walk of over eight versions replaces its previous version in the cache.

**Rejected.** Storing these blames needs a new record, since their origins have no sequence.

**Cost.** A blame of an earlier version on that branch derives its versions again.

**Test.** `BlameServiceTest.longWalkOffMainEvictsNoOtherBlame`.
