# The index records each file's inode (W54)

**Problem.** `mv tool.py notes.log` and a rewrite of `notes.log` landed as a deletion: [the rule](missing-files.md) knew a moved file only by its name, content and times.
The same guesses asked for `--resolved` in 21 of 72 ordinary deletions beside build outputs.

## The fact

Each index entry has the inode number and the birth time of the file that was last seen at its path, whatever its content: 16 bytes on about 77. A checkout, an update, a discard
and a commit record them for what they write, and a scan for whatever differs.

| Option | Result |
|---|---|
| The number alone | ext4 gives a deleted file's number to the next new file, so `rm x.c; make` would ask |
| The number, and "born before the state was written" | Needs nothing from the launcher, but an update moves that time past the reuse |
| One hash of both, in 8 bytes | Cannot show that a record predates the workspace, which is how a copy and a lower layer are recognized |
| A file handle, with its generation | overlayfs gives none by default |
| **Both values** | Chosen |

- **Old indexes** open, and their first scan records the inodes. A block with inodes has the complement of the generation, so 0.6.0 lists such an index again instead of misreading it.
- **The launcher** appends a birth time only after the host has asked, so either may be of 0.6.0.
- **overlayfs** did lose the file too. A copy-up keeps the number and resets the birth time. A record that is older than `.piton` in the upper layer is of a lower layer, whose numbers are never reused, so
  there the number suffices. A workspace that was checked out in the upper layer is like any other, which also ends the questions beside `cp -p` in containers.

## When an editor has replaced the inode

`mv a b; sed -i b` and `sed <a >b; rm a` leave the same files, so only the order differs: a build reads its source before the removal, and an editor writes after it. The last change of the source's
directory bounds the removal's time from above, and is that time unless something else changed there.

| A similar ignored file with another inode | Is taken for |
|---|---|
| Was born before the state was written, when the tracked file had its recorded inode | An output |
| Is in a directory that was born after the removal | An output |
| Changed within 2 s of the output of a source that remains, and nearer to that than to the removal | An output |
| Has another name, and predates the directory's last change, which nothing but the removal explains | An output |
| Any other, whatever its name | Possibly the file: the commit stops |

A hard link has the inode itself. It is an output if a relative is still linked, or if it changed with the source's directory and its own directories did not, as an unlink does and a rename cannot.
The second case [now needs another sign of a build](missing-files.md#links-metadata-directories-and-lost-inodes-w55).

**Rejected.** The fourth row for a file of the same name too. It would end the question beside a build's only output, but `mv a build/; sed -i build/a; rm scratch` would lose `a`.

**What cannot be known.** After a move, a new inode and a rewrite, the disk is exactly as after `rm a` and the creation of an unrelated file. That lands as a deletion. So does the fourth row if the
directory's last change was the removal of an untracked file. A similar output that was written within 10 ms of the deletion asks.

**Result.** `MoveOrDeletionTest` has 24 moves, which all stop, and 28 deletions beside 7 kinds of build, of which none asks. The earlier 72 cases were not kept, so the figures are not comparable one by one.

## Three suspicions, each reproduced by a test that failed first

| Suspicion | Cause | Fix |
|---|---|---|
| A land that races an amendment lands the replaced draft | The land read the draft as open while the amendment was in the log | An amendment and a land of one change exclude each other, and the land is tied to its term. Rebases still take no such lock |
| After a revert of a squash, a rebase and a plain land bring the lower drafts' content to main | The rebased drafts are open, and only other states were checked | A plain land reads the record of each rewritten draft, and refuses one that landed only below a squash's top |
| A file that main deleted under a volume returns as new | Only a written file marked the mount, and only tracked files were masked. A checkout without `--clean` also erased the mark | Any change below a mount marks it, and once it is gone, new files there are masked too |

**Another subject's resolution** was credited to the proposer alone. The proposer is by definition the subject that started the change, so it stays. A draft now inherits `editors`, to which each resolution or
amendment by another subject adds, and a land keeps them. Only `show` has them: a blame would need a new RPC. The store believes a sender's claim that a rewrite is a plain rebase, since only a merge could check it.

## Do the tests of 0.7.0's fixes fail on 0.6.0?

| Bugs | Run | On 0.6.0 | On 0.7.0 |
|---|---|---|---|
| W47 to W52, M49, M39, G25, G26 | The script of each report | All 10 fail, each with its symptom | All pass |
| M48, S20, S23, O17 | The scripts of 0.6.0's `known-bugs/` | All 4 fail, each with its symptom | They cannot start, since they lack `cluster init` |
| W47, W49, W54 and the masks | `MaskedWorkspaceTest` | 8 of 8 fail | Passes |
| D11, D28, D49, D50 | `IdempotencyKeyTest`, `AmendAndSquashTest` | 14 of 14 fail, most at an unknown option, which is weak evidence | Pass |
| O17 | `BackupTest` | Hangs in the watch that should have been refused | |
| O28 | The script of its report | Fails: an open connection and a feed are served | Not run |
| O30, G27 | Not run | | |

The system tests ran with `-Dpiton.checkout` naming a directory whose `target/piton` is the release.
