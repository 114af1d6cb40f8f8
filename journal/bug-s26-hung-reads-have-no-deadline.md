# S26. Reads of a store's hung disk have no deadline

**Found by** a review of the project's own records (a model).

**How it showed.** A log of a path, the first read of a file, an archive and a grep got no response while the disk hung.

**Cause.** History scans were not tracked, reads in the common pool ignored a known stall, and a fast read runs on its request's thread.

**Fix.** Each step of a history scan is tracked. Scans and reads in the pool fail once a stall has lasted 3 s. After 5 s, the connection of
each request that is past its timeout is closed. That let a request that blocked late take 13 s, so one that is 0.5 s past its deadline is closed after a stall of 1 s.
Queries and bulk POSTs, which may work past their deadlines, keep the 5 s. That left 13 s for a binary fetch, which is a POST. Since 0.5.0 it has the 1 s once it has written
nothing for its timeout, so a long fetch that makes progress is not closed for another request's stall.
Streams were exempt, so a watch of a path stayed open and silent, which an independent tester of the store fixes (a model) found. After a stall of 5 s, a stream
that has written nothing for its timeout is now closed. That can also end a long poll that was not blocked.

A 503 from a timer was rejected: the blocked thread owns the response, and could later write into the connection's next one. Running every
read on another thread was rejected for its cost to large lands.

**Cost.** Such a request ends with a closed connection instead of a 503, as do others on that connection.

**Test.** `DiskReadsTest.hungStepIsAStallThatRejectsScansAndPoolReads`. `FailureTest.requestThatIsBlockedOnADiskEndsSoonAfterItsDeadline`, `fetchThatIsBlockedOnADiskEndsSoonAfterItsDeadline` and
`watchThatIsBlockedOnADiskEndsOnceItHasBeenSilentForItsTimeout` cover the closing.
