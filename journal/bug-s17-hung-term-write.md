# S17. A hung write of the term blocks every request

**Found by** an independent tester of stalls (a model).

**How it showed.** After it learned of a new term, a store with hung writes gave no response at all.

**Cause.** SOFAJRaft writes the term under its lock, and its getters wait for that lock without a timeout.

**Fix.** `NodeLock` bounds the wait. The replica then reports no leader, and its last known indexes. Publishing the values from another
thread was rejected, since every election would be seen later.

**Cost.** None.

**Test.** `StalledFollowerTest.respondsWhileItsTermWriteHangs`.
