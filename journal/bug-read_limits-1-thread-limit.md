# read_limits-1. A node at its limit of processes stops serving, and stays ready

**Found by.** An independent tester of the read path's limits (a model).

**How it showed.** After 2 s in which it could not start a thread, a host served nothing, and a leader stopped all lands. `/healthz` stayed 200.

**Cause.** `ExitOnOutOfMemoryError` does not cover a failed start of a thread. That error ended the admission thread, or leaked a slot. Nothing supervised any background thread.

**Fix.**

- Admission frees the slot, and rejects the request. A disk read becomes a miss, or runs on its own thread. Jetty's pools keep the queued task.
- `BackgroundThreads` runs each loop again after any failure, which `ThreadFailures` logs and counts.
- An `OutOfMemoryError` that ends any other thread, or that keeps a fatal error from being reported, ends the node with exit code 3.

**Rejected.** Ending the node on every uncaught exception: one that replicated input causes would end all stores together, and again after each restart.

**Cost.** None on the request path, beyond one atomic flag. Not measured.

**Test.** `AdmissionControllerTest.failedStartOfThreadRejectsTheRequestAndFreesItsSlot` and `BackgroundThreadsTest`.
