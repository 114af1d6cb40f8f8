# public_reports-2, git_remote-3. A push in a view of a branch lands on main

**Found by.** Two independent testers (models).

**How it showed.** `git push` in a clone of `view/PATHS@branch:NAME` landed on main, before the branch's first land.

**Cause.** Every view is listed as `main`, and the push took its target from the ref alone.

**Fix.** At such a URL, `main` and `refs/for/main` stand for the view's branch.

**Rejected.** A refusal, since the manual says to push to the same URL.

**Cost.** None.

**Test.** `PushTest`.
