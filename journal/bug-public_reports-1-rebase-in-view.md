# public_reports-1, adoption-2. A rebase in a view restores deleted files

**Found by.** Two independent testers (models).

**How it showed.** `git fetch; git rebase origin/main; git push` landed an extra changeset with the files that main had deleted.

**Cause.** Views have no parents, so Git replays the old one as an addition of all its files. A second `fetch --depth 1` does the same to a shallow clone, which the new test confirmed.

**Fix.** `ReplayedSnapshots` refuses a commit with a `Piton-Changeset` trailer in a view, and one with the author, date and message of a shallow commit of the client. The message names the rebase that drops it.

**Rejected.** Giving views ancestry, which changes every view's id and makes a clone as long as the history.

**Cost.** A push from a shallow clone looks up its shallow commits. Not measured. A replay that the user has squashed into another commit, or reworded, cannot be told from an addition.

**Test.** `PushTest`.
