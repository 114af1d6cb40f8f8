# search-7, R65. Cache damage that passes the checksum fails reads for good

**Found by.** An independent tester of search (a model).

**How it showed.** Each `grep`, patch and `cat` in a JVM of such a file failed, with an error that invites a retry.

**Cause.** Those reads decoded the object themselves, so the cache never discarded it. A fetch passes a cache's copy on unverified.

**Fix.** They decode through their repository. A client that finds a damaged blob reads it again with `GET /v1/blobs/ID`, which the cache verifies.

**Rejected.** Verifying every fetched object on the cache would hash each byte twice.

**Cost.** None without damage.

**Test.** `CacheDamageTest`.
