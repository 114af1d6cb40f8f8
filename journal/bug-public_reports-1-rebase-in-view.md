# public_reports-1, adoption-2. A rebase in a view restores deleted files

**Found by.** Two independent testers (models).

**How it showed.** `git fetch; git rebase origin/main; git push` landed an extra changeset with the files that main had deleted.

**Cause.** Views have no parents, so Git replays the old one as an addition of all its files. A second `fetch --depth 1` does the same to a shallow clone, which the new test confirmed.

**Fix.** `ReplayedSnapshots` finds the changeset that a commit copies: in a view by its `Piton-Changeset` line, and in a shallow clone by the author and the date of a boundary or of main's first commit. It refuses the commit if that adds a file of that changeset's tree, except a backport's own files. The message names the rebase that drops it.

**Rejected.** The first fix refused every trailer in a view, and compared whole messages. An independent tester of the fix (a model) showed that it refused backports (fdrafts-2), and missed `--signoff`, stripped comment lines, a normalized author and the first commit (fdrafts-1). Giving views ancestry, which changes every view's id and makes a clone as long as the history.

**Cost.** A push from a shallow clone looks up its shallow commits. Not measured. A replay that the user has squashed into another commit, or in a view reworded, cannot be told from an addition.

**Test.** `PushTest`.
