# git_remote-12, adoption-12, git_remote-11, git_remote-18. A commit that was imported twice is taken for the wrong changeset

**Found by.** Independent testers of Git and of the guides (models).

**How it showed.** Pushes to a fast-forwarded or merged release branch were refused, and `--unshallow` got an incomplete pack from a cache.

**Cause.** A commit can gain a changeset on main and one on a branch, and a cache keeps the first record that it saw.

**Fix.** A push looks for its imported base in the branch's own history first. A shallow commit that was imported off main is looked up on main again.

**Cost.** A push on an imported base reads the branch's changesets. Not measured.

**Test.** `RefsTest`.
