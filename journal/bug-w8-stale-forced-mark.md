# W8. The mark of a conflict or of `add --force` outlives it

**Found by** an independent tester of workspaces (a model).

**Symptom.** An ignored file landed long after a conflict at its path, a conflict at `build` added all of `build/`, and a new `.env`
inherited the mark of a deleted one.

**Cause.** Conflicts were written to `.piton/forced`, which only a land of that path cleared, and whose entries matched whole directories.

**Fix.** Conflicting files that the base lacks have their own list, whose entries count only while the state marks them `unresolved`. Marks
match files only. A commit, land, update or checkout drops the forced mark of a missing file, including those that earlier releases wrote.

Including every ignored `unresolved` path was rejected. A power failure can empty `.gitignore`, which marks `.env`, and restoring the rules
must ignore it again.

**Cost.** A new optional file, `.piton/untracked-conflicts`.

**Test.** `UnresolvedMarksTest.conflictIncludesAnIgnoredFileOnlyWhileItLasts`, `conflictDoesNotIncludeAnIgnoredDirectory` and
`ChangedIgnoreRulesTest.forcedMarkEndsWithItsFile`.
