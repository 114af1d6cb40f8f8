# access-16, access-17, access-19, access-23. The audit log omits requests and targets, and holds a token

**Found by.** An independent tester of access (a model).

**How it showed.** Lines lacked Git's wants, a branch land's paths, the targets of policy changes and the sender of a revoked token (access-16). A crash (access-17) or a restart (access-23) hid responses in progress. A token in a URL was logged after a 413 (access-19).

**Cause.** Calls were logged by name, only at their end, and with their URL unless the status was 400.

**Fix.** `ServiceCallText` names the targets, and the switch over lands is exhaustive. A response in progress gets a line within 200 ms, and before a shutdown. A URL is logged only once its parameters were accepted.

**Rejected.** A line at the start of every request would double the log.

**Cost.** One more line for a long response. A request that is shed has no `target`.

**Test.** `AuditTest`.
