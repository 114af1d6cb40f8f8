# An independent check of workspaces, drafts, merges and mounts

A model that wrote none of the code read the fixes of 0.7.0, and tried them as a user on one store and one cache of each tier. It looked for a loss, a leak or a wrong
answer with exit code 0, and then for an ordinary task that is refused. It wrote the fixes that are marked *, so those have had no second check.

## What was tried

| Subject | Cases | Oracle |
|---|---|---|
| 16 moves to ignored paths and 12 deletions beside outputs; checkout and mount; alone, before an update, and before another land | 168 | Main keeps a moved file, and loses a deleted one |
| 15 masks or unreadable paths and 19 Git settings; checkout and mount; `land`, `--amend`, `--squash` | 204 | Git's documented rules |
| 15 moves and rules beyond a sparse checkout or a command's paths, before 5 commands | 150 | The same |
| Life cycles with amendments, squashes, keys, discards, masks during updates, and three subjects | 27 | Read one by one |
| One keyed command from three workspaces at once, with kills, and then again | 150 | One id and one effect |
| Random rebases and reverts over HTTP: forward, backward, partly landed, squashed, resolved draft by draft | 2,500 | A model with file identities; `git cherry-pick` where that differs |
| Random stacks with amendments, resolved in a checkout (300) or a mount (100), and landed | 400 | The model, for each landed tree |
| Mounts while the host is killed, wiped or paused for 28 s, or its upstream is paused | 120 mounts, 7,200 calls | The landed bytes and names |
| Three jobs of two users on one changeset | 1 | None sees another's edits, modes or locks |
| Reuse of a workspace of 3,000 files, with 13 kinds of edit, every option, and kills | 2,022 checkouts, 207 killed | The disk is one changeset, and `status` lists exactly the edits |

No merge was wrong. 80 of the 2,500 stopped at a conflict that the model does not have, or at other paths. Two results differed from the model and equaled Git's. Six others, one of them from an aborted first run, are documented behavior: four reapplied a draft whose exact
inverse had landed, and two replaced a file at its path, which a changeset records as an edit. Mounts gave 6,804 right results and 396 `EIO`, and nothing else.

The moves, the masks' plain lands and 500 of the rebases ran again after the last fix. Not tried: other inputs for a base that a restore has lost, a reboot or a killed helper under a mount, and lineage
through the binary protocol. A directory that is replaced by a symlink lands as such, as in Git, and so does a move onto a tracked file beyond the command's paths.

## Findings

| Finding | Cause | State |
|---|---|---|
| A stack on an amended draft landed the removed secret, and closed the amendment | A superseded draft may land, and the conflict rule sees no file that the amendment omits | Fixed*: a 400 |
| After a rebase and a squash, the first version of the lower draft landed its secret | The same | Fixed* |
| A keyed rerun of `--amend` left another workspace on the old draft; a concurrent one exited 3 | The result's parent is not the base; the key was read only once | Fixed* |
| Each further keyed `land` from a draft left an open draft (31 of 31 cases) | The key covered the land, but not its commit | Fixed*: the key and the base name that draft |
| A move to an ignored path landed as a deletion after an update had recreated its directory, or into an unreadable directory | The update reset the evidence; a new directory counted as a build's | Fixed |
| In a mount, a moved file that was then touched or edited landed as a deletion | A copy-up resets the birth time | Fixed*: it keeps the inode number, which is a hash of path and blob |
| A volume over a tracked directory landed its own bytes | Only deletions below a mount point stopped | Fixed |
| An `update` under a tmpfs mask wrote main's new file into it, and a land after the sandbox deleted that file. A masked file that main had renamed landed as a deletion with `--resolved` | Only a commit looked for masks | Fixed*: the update is refused, which also stops a sandbox whose masked file main has changed |
| `core.ignoreCase` did not apply to attributes; `includeIf hasconfig:` never matched | | Fixed; the second* |
| A deletion beside `cp -p` outputs on overlayfs, or beside hard links, needed `--resolved` | Each looks like a move | Fixed* if a sibling still has its original; a hard link in a mount still asks |
| `checkout --clean` saved an edit, so the next plain checkout was refused | Removing a stale area's link changed the file's status after the plan | Fixed* |
| A deletion needs `--resolved` beside an output of the same name that is similar, was renamed into place, or was rebuilt before an update | The times cannot tell it from `mv` and an edit | Open |
| After `checkout --clean` into a mask, or `update` into a mount point without tracked files, a land outside the sandbox undid main's changes there | Nothing recorded that a file was written below a mount point | Fixed*: that path stays a mask until nothing below it differs. A stale file that main has deleted still counts as new |
| A file that gets another name at a path that is left out, and more than half new content, lands as a deletion | Nothing but its inode identifies it, and the index has only a hash of that | Open. It stays on disk |
| Another subject's resolution writes any content under the proposer's name | `proposer` is defined by the change | Open; stated in `docs/review.md` |
| A keyed rerun of a `revert --merge` that conflicted exits 0 with the unmerged draft's id | The key names the draft before its rebase | Fixed: `--merge` with a key is a usage error. Leaving the key free would have let two machines resolve separately |
| A rebase after the revert of a squash restores the stack, whose plain land has the lower drafts | | Open; stated in `docs/review.md` |

**Options for the replaced drafts.** A check in `piton land` alone would have left HTTP and Git open, and cost a round trip. Refusing every superseded draft would break
0.6.0's rule for rebases. The leader now reads a change's record only for a draft that is not open. It takes no lock, so a land that races an amendment needs `require_open`.

**Rejected for outputs.** A similar sibling would also recognize generated files, but two `__init__.py` files with one license header would then hide a real move. A different inode
number in a mount proves nothing, since the kernel may have lost the file's origin.

## The four leads of the model of 0.2.0

Each symptom was reproduced without faults, on 0.6.0 and on 0.7.0. The original histories were not replayed. None is a bug.

| Lead | Reproduction |
|---|---|
| HTTP with the key `draft-D` got a 409 | The command's key covers `--require-unchanged`, so that is a second land. The command's own rerun is replayed |
| A 409 named one more file | One draft edits `b`, and a higher one restores it. The model merges the stack's net change; Piton, like Git, merges each draft |
| A bare `land` needed a message | The checker edits while a land is pending, and may kill the rerun after its output. The third run is a new command |
| An abandon was refused as landed | An earlier draft of the change had landed. The model looks only at later ones |
