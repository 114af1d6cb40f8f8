# W13. `commit --resolved` drops `--require-unchanged`

**Found by:** An independent tester of workspaces (a model).

**Symptom:** A commit that only finished `rebase --merge` recorded no guard, and the draft landed after main had changed the path.

**Cause:** `Rebases.finishRebase` never read the option.

**Fix:** It adds the paths to the top draft of the resolved rebase. The request of a rebase has no such field, so that rebase runs
in the client, as a preview does.

**Rejected:** A second draft for the guard would list the change twice.

**Cost:** None without the option.

**Tests:** `LocalMergeTest.resolvedRebaseRecordsTheRequiredPaths`.
