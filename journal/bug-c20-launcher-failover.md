# C20. A job with a second address fails while its host restarts

**Found by** the review of the promises (a model): P164 promised that no job fails, and jobs.md admitted exit code 4.

**How it showed.** With only `bin/piton`, or once output had begun, a command exited 4 when its host stopped, although `PITON_URL` named another host.

**Cause.** The launcher knew only the first address, and left the others to a JVM, which cannot resume output.

**Fix.** In those two cases it continues on each other socket, at the pinned tip. It has no TLS, so if no other host runs the command and the first is stopped or draining, it waits up to 45 s
for that host. With one address it still exits 4 at once. TLS in the launcher was rejected: only a host runs commands, and the launcher must stay thin.

**Cost.** Such a job takes 45 s to fail if its host stays down.

**Test.** `StoppedNodeTest.jobWithASecondAddressOutlastsARestartOfItsHost`.
