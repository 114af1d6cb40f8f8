# G25 to G28. The mirror's authors and trailers, and two ways to stop following Git

**Found by** models that tried the migration guide.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| G25. Lands during an import are credited to the last imported author | The commit of carried lands copied the imported commit's description | Its author is `Piton`, with a fixed message. One commit for each land was rejected: its tree would be a state that never existed in Git or on main | `MirrorParentTest.creditsEarlierLandsToPiton` |
| G26. The trailer hides `Signed-off-by` | The line joined only a paragraph of `Key: value` lines. Git also accepts continuation lines, `Key:value`, and 75% of other lines beside one that it generates | `TrailerBlock` has Git's rules | `ChangesetTrailerTest` compares 5,000 random messages with `git log` |
| G27. Step 1 exits 0 after a failed fetch | The guide's test ran each step with `bash -e`, which a user does not | `&&`, and the test runs the steps as printed | `GitMigrationGuideTest` |
| G28. `git pull --no-rebase; git push` stops every import | The last imported commit was only behind a second parent | The import searches depth-first, and follows that parent. A refusal would have needed `git replace --graft` after every such push | `ImportSecondParentTest` |

`git interpret-trailers` inserts a trailer before final comments or a `Conflicts:` list. The mirror's recipe reads the last line, so such a message instead gets a
new paragraph that repeats its trailers. So does one with a `Piton-Changeset` of its own, as after a cherry-pick from the mirror.

A mirror continues, because the check of `--parent` also builds the commits that 0.6.0 wrote.
