# C6. A dead connection for large writes or fetches is never replaced

**Found by.** An independent tester of the caches (a model).

**How it showed.** After a firewall dropped its state, uploads or misses got 503s for good, while reads of main worked.

**Cause.** Those pools were closed only if the control connection was silent too.

**Fix.** A pool that receives nothing for 1 s after a request is probed on its own connection. If that times out, later calls use a new connection, and the old one is closed after its last request.

**Rejected.** Closing at once would end a slow upload.

**Cost.** Calls in the first 4 s still fail or are hedged. A slow call causes one probe.

**Test.** `StalledConnectionTest.silentConnectionGetsNoFurtherRequests`.
