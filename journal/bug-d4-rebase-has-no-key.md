# D4. Each attempt of a rebase lists a draft

**Found by** an independent tester of the connectors (a model).

**How it showed.** A rebase whose response was lost was retried, and listed a second draft. A late attempt superseded the draft that the
caller had received.

**Cause.** Staged drafts had no key, and the SDK did not resolve `onto` before its first attempt.

**Fix.** The SDK pins `onto` and sends a key. Staged drafts store a key, and staging returns the listed draft that has it, so a retry
rebuilds the same ids. If two attempts stage before either publishes, the second publication has no effect, and that attempt stages again.

**Cost.** One read of main before a rebase onto main. Staged drafts have no key until every store is upgraded.

**Tests.** `ChangeLifecycleTest`: `concurrentAttemptsOfRebaseListOneDraft`, `lateAttemptsChangeNothing`.
