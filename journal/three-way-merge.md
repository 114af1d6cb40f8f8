# Rebase and revert

**Problem.** A rebase should cost what the change costs, however far main has moved, and must never
merge an edit into the wrong file.

**Design.** Our tree is read only at the change's paths. If one has disappeared, its recorded renames
are followed through the path history index. Only if that fails are the two trees compared for
similar files, within a budget. Comparing the endpoints first, as Git does, would cost as much as
all changes since the base, and loses a file that was renamed and later rewritten.

The text merge uses the same Myers diff as blame. Git's merge uses a histogram diff, but JGit's
took 19 s on 20,000 lines (journal/blame-diff.md), and a second diff of our own would change 5 of
2,393 outcomes below.

**Replay against Git 2.56** (`MergeComparison`, seed 2), on Apache Maven through a host: 35 merge
commits, 1,179 real commits cherry-picked onto an older commit, and 1,179 reverted on a newer one, at
distances up to 1,500. The replayed drafts record no renames.

| Outcome | Count |
|---|---|
| The same tree; no file changed on both sides | 933 |
| The same tree, after merging content or following a rename | 415 |
| Both conflict (the conflicting paths were not compared) | 1,030 |
| Only Piton conflicts | 8 |
| Only Git conflicts | 7 |
| Both merge, with different trees | 0 |

Only Piton conflicts:

- 3: a file is added to a directory that is gone and from which a file was renamed. Git's rule for
  calling a directory renamed is narrower.
- 2: one side deletes a file that the other renamed. The recorded rename shows it; at the endpoints
  Git sees two deletions.
- 2: near-identical files compete for a rename (three copies of one template; two deleted test
  classes for one target). Git picks a pair, and Piton does not.
- 1: Myers against histogram. Git with `-X diff-algorithm=myers` conflicts too.

Only Git conflicts:

- 4: Myers against histogram. Git with `-X diff-algorithm=myers` produces Piton's tree.
- 2: Git infers a directory rename where Piton finds none. Git with `merge.directoryRenames=false`
  produces Piton's tree.
- 1: a file was renamed twice and much edited. Git reports modify/delete; Piton follows the recorded
  renames to the file that `git log --follow` confirms, and merges.

**Wrong guesses.** To recognize drafts that had landed, one index query over all of a stack's paths
seemed enough. Unrelated changes to an upper draft's path can fill its limit, so each draft now has
its own query. The first replay ran 31 rebases at once, and the host shed them, as it should; the
comparison now runs four.
