# J11. A checkout whose daemon exits gives exit code 4 with its directory changed

**Found by** the model that listed the promises, as a contradiction between the CI guide and the installation guide.

**Symptom.** Exit code 4 promises an unchanged directory. After SIGKILL of the daemon it also came with the new files, or with half of them.

**Cause.** The launcher did not know how far the command had come.

**Fix.** The daemon sends a frame before a checkout's first change. If the connection is lost after it, the launcher runs the checkout again in
a new daemon, which first finishes the publication. If that run is unavailable or lost too, the exit code is 1.

**Rejected.** Repeating `update`, `rebase` or `discard`: a repeated `update --merge` exits 0 where the first would exit 3. For those, exit code 4
promises only that a retry is safe, and the next command finishes the work. A lost host keeps its documented exit code 4, since it is
usually still down, and the retry loop of a job is what finishes that publication.

**Cost.** One frame for each checkout in the daemon. A job that loses both its daemon and its server gets 1, which it does not retry.

**Test.** `CallerContextTest.checkoutThatLosesItsDaemonAfterAChangeDoesNotExit4`.
