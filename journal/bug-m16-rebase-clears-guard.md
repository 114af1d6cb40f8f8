# M16. A rebase silently clears a violated `require_unchanged`

**Found by:** An independent tester of the clients (a model).

**Symptom:** Main changed a required path. A queue's rebase and land both succeeded, although the land of the original draft was a
conflict.

**Cause:** The paths were copied to the new base, and nothing checked the changesets between the bases.

**Fix:** `RequiredPaths` checks those changesets, and the drafts of `onto`, without the stack's own. A violation is a 409 unless
the caller started the change. It is not a merge conflict, so `rebase --merge` does not try to resolve it.

**Rejected:** Comparing with the draft's own subject lets a queue's second rebase clear the guard.

**Failed attempt:** The check first ran in previews too. A client does not know its subject, so the author's own rebase was refused.
`ConflictProceduresTest.resolvedStackKeepsItsGuardItsMessagesAndAnIgnoredFile` shows that.

**Cost:** A history query for each guarded draft. Unmodified files and those of dropped drafts are stored as required paths, so
their changes need the author too.

**Tests:** `RequiredPathsTest`.
