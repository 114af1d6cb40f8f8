# A commit deletes only what the user deleted (W47, W48, W49)

**Problem.** A pipe or `/dev/null` at a tracked path, a move out of the checked-out paths, and `mv tools build` each landed as a deletion with exit
code 0. `IgnoredMoves` (411 lines) and half of `ExposedEntries` guessed which ignored file was a moved one, and added it. A wrong guess in one direction
published a private file (W5), and in the other deleted a tracked one (W11).

**Decision.** Nothing is added by a guess. `MissingFiles` looks at every file that the commit leaves out, for any reason, and can only stop the commit. A false
match now costs a question, so the search can be generous. `MaskedPaths` handles paths that cannot be read. Both run after the scan, and only on its changes.

The hard part is the opposite requirement: `rm src/x.py` beside `build/lib/x.py` must not ask. The two files have one name and one content, as after `mv`.

| Evidence considered | Result |
|---|---|
| Stop for any deletion while anything is ignored | Asks for nearly every deletion |
| Name and content alone | Asks beside every build that copies sources or resources |
| The candidate's change time against its old directory's | Only bounds the deletion's time from above; a later edit there hides the move |
| The inode number in the index | Exact for a rename, but ext4 reuses a number at once, a copied workspace has none right, and `mv` on overlayfs copies. Also a new index format |
| **Birth time against the time of `.piton/state`** | Chosen. A file born after the base was written, and not renamed since, is another inode. An older output is one if it is unchanged since its birth and lacks the recorded fingerprint |

Another inode still counts if it has the name and an edited content (`sed -i` after the move), or if it replaces a whole directory with the same layout (`cp -r` and `rm -r`).
On overlayfs, which containers and mounts use, even the rename of a file makes a new inode; I had assumed that only of directories. There, across file systems and in a
copied workspace, a file with a preserved modification time is therefore never taken for a copy.

**Wrong guess.** "Unchanged since its birth" first allowed 50 ms between birth and change time, for a copy's `chmod`. A test that moves a file within 50 ms of its
checkout and then updates passed for a copy. An old file now needs equal change and modification times, or preserved times, which no checkout writes.

**Masks are not `unresolved`.** An agent passes `--resolved` after every rebase, so that flag never confirms a mask, and confirms a move only after a command has named it.
A tmpfs over a directory is not recognized by being empty, since an `update` writes into it; every change of a tracked file below a mount point stops.

**An independent check (a model) found** that an update erased the evidence: it created the old directory again and moved the state's time. So the possible moves are
now recorded before each new base, which costs `update` a scan. It also landed a volume with the same file names, and a move into a directory without permissions.

**Later** the index did get [each file's inode](recorded-inodes.md), since times and content lost a rewritten file and asked beside many outputs.

**Tests.** `MissingFilesTest`, `GitAgreementPropertyTest`, `MaskedWorkspaceTest`.

## Links, metadata directories and lost inodes (W55)

[A check](refs-and-workspace-check.md#moves-and-deletions) found three kinds of move that still landed as deletions. `MoveOrDeletionTest` has 12 new moves, of which 11 landed before and none does now,
and 7 new deletions, which land before and after. The check's 738 cases were not run again.

**`ln a out/x; rm a`: fixed unless a build explains the link.** The times showed that the link preceded the removal, and that alone counted as a build's. It is equally true of a move in two steps.
Such a link is now an output only if a source that remains, in a directory above the missing file, is linked into the same skipped entry under any name, or if it has the source's name beside outputs of the source's siblings.
The cost: a deletion asks if the file's link is the only sign of a build. `MissingFilesTest` already expected that, and passed only because its link and removal were within 10 ms.

**A move into `.git`: fixed.** The scan never entered it. `MetadataFiles` now does while a file is missing, as it does `.hg`, `.jj` and `.svn` in a skipped directory, at one `statx` for each file there (not timed).
Only the inode counts, or equal content in a file that was not created in place: names such as `config` and `index` say nothing, and Git rewrites them all the time. No `RepositoryPath` can hold `.git`,
so the target is the nested repository's root, or `.git` for the workspace's own. `.piton` is not searched, since Piton itself keeps replaced and discarded files there.

**What the recorded facts cannot decide.** Each move below leaves the same observable state as the ordinary deletion beside it, so a rule that stops one stops both.

| Move | Deletion with the same state | Evidence considered |
|---|---|---|
| `ln a out/a; rm a`, beside a build's links or outputs | The build ran that `ln`, and the user the `rm` | The system calls are the same |
| `mv a cache/; mount -t tmpfs x cache` | `rm a`, and then a sandbox starts with a new `cache` | The covered directory cannot be read without the right to mount. A mount that is newer than the removal is the normal case where each command gets its own sandbox, and a bind mount has no birth time |
| `mv a x.log` and a rewrite, in a copied workspace | `rm a`, and a build rewrites an `x.log` that was copied too | The index has the original's inodes, and the copy gave both files a new inode and birth time |
| The same after a checkout by 0.6.0 | `rm a`, and a build rewrites an older output | That index has only a hash of the inode with the size and times, which the rewrite has changed |
| The same across file systems | `rm a`, and a build writes a new file on the volume | `mv` is a copy and an unlink there, and the rewrite replaces the preserved modification time |

A file that is older than its directory was renamed into it, but so is an output that a build stages and then publishes; that does not show its origin either.
Any command that scans the copied or old workspace before the move records the inodes, and closes the third and fourth rows.
