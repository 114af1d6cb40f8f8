# git_remote-2, public_reports-5, adoption-6, git_remote-7. One name permanently breaks Git for everyone

**Found by.** Independent testers of the Git remote, of public bug reports and of adoption (models).

**How it showed.** After `git push origin v1:main` had created the tag `main`, `git pull origin main` exited 0 at that old commit, and `git push origin HEAD:main` was rejected. A branch `HEAD/x` failed every clone. No ref can be deleted.

**Cause.** `RefName` checked only Git's syntax, and `main` among branches. Git resolves a short name by trying `refs/`, `refs/tags/`, `refs/heads/` and `refs/remotes/` in that order.

**Fix.** The leader refuses `main`, `origin`, the names under `refs/`, `heads/`, `tags/`, `remotes/`, `origin/` and `HEAD/`, and a name that the other kind has. Every interface creates refs there, and an import counts such a tag.
The remote hides the existing ones, and of a pair the tag. `tag:NAME` and `branch:NAME` still resolve them.

The first version left the race of a tag and a branch to that hiding, as rare. An independent tester of the fix (a model) won it 16 times in 20 (fdrafts-4). The leader now locks the name until its entry has an outcome.

**Rejected.** Refusing them in the constructor of `RefName`: stored refs and log entries must still decode. Refusing them when the entry is applied: that would change a released entry's effect.

**Cost.** A repository with a tag and a branch of one name imports only the one that comes first. A remote that a clone does not call `origin` is not protected.

**Test.** `BranchTest.refusesNamesThatWouldShadowAnotherRef`, `ShadowingRefsTest` and `RacingRefsTest`. `refusesNamesThatGitCouldNotHoldTogether` created a tag with the name of a branch, and now expects its refusal.
