# git_remote-1, leads-16. An import from a shallow clone makes every clone stale

**Found by.** Independent testers of Git and of earlier leads (models).

**How it showed.** After one such import, `git fetch` in a complete clone exited 0 and never moved `origin/main`.

**Cause.** The archive permanently recorded a cut side branch as shallow, and Git ignores a ref that needs a new shallow commit.

**Fix.** An import cuts a history only if main's first commit is cut in its source too. Otherwise it counts the commits as unavailable, a fetch of them fails with the remedy, and an import from a complete clone adds them.

**Rejected.** Replacing stored shallow entries, which every cache holds as immutable. A cluster that 0.7.0 has already cut therefore stays so.

**Cost.** leads-16 is not fixed: a history that began shallow still needs protocol v2 or a depth, which the manual now says.

**Test.** `ImportedHistoryTest`.
