# git_remote-17. `git-remote-piton` ignores the second URL

**Found by.** An independent tester of Git (a model).

**How it showed.** With the first node of `PITON_URL` down, `piton cat` worked and `git clone` failed.

**Cause.** The helper passed only the first HTTP URL to Git, and skipped HTTP URLs after a socket.

**Fix.** If the list has several URLs and one is HTTP, the helper takes the first that responds within 5 s. It probes HTTP with `git ls-remote`.

**Rejected.** A probe of its own: the static program has neither a resolver nor TLS.

**Cost.** One more request for each command with such a list. Not measured. A node that fails after the probe still fails the command.

**Test.** `GitRemoteTest`.
