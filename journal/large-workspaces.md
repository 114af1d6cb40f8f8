# Workspaces of 300,000 files

## Problem

A checkout into an existing workspace with 100 scattered changes took 18 times as long as Git, because it linked every file into a new tree and removed the old one.
`commit` and `land` took 3 times as long, and a checkout of everything 4.4 times.

All figures are of the generated repository of 299,931 files in 53,000 directories, on tmpfs, through a host with a 256 MiB heap, with Git 2.39. The 32 cores were
shared, at a load average of 55 to 77, so parallel work gains less than it would on an idle machine. Nothing was measured on an idle one, on ext4 at this size, or at 3 million files.

## Roofline

One `statx` for each file and one listing for each directory take 1.2 s of CPU in the launcher, and divide among cores. The index has 23 MB. Git's `reset --hard` and
`clean` take 2.3 s of CPU, mostly on one thread.

## The scan

| Option | Result |
|---|---|
| Run the scanner itself on several threads | Its ignore rules and marks depend on path order. A host would still receive 300,000 statuses |
| A digest of each directory | One build output makes the directory differ, and its files must then be checked one by one |
| A file system watcher | Needs a process that outlives the command, and is wrong after a missed event |
| **Send each directory's names and fingerprints to a worker (`DirtyDirectories`)** | Chosen. The old scan then enters only the dirty directories, so it has no second implementation |

The index is skipped and copied without decoding (`IndexRecord`). The two were measured only together:

| Command, one edited file; 3 runs | Piton, s | Git, s |
|---|---|---|
| `status` | 0.15 to 0.18 | 0.98 to 1.17 |
| `land` | 0.30 to 0.61 | `add -A` and `commit` 1.38 to 1.65; `commit -a` 0.40 to 0.55 |
| `commit` | 0.30 to 0.50 | The same |

A daemon's first `status` took 4.8 s, with its start, at a load average of 130.

## Reuse

The plan holds one entry for each unchanged directory (`ReuseScope`), and takes the new changeset as a difference from the base.

| Design; 100 files differ | Wall, s | CPU of job + host, s | Git's wall in the same series, s |
|---|---|---|---|
| `--in-place`, on a warm host | 1.0 to 1.2 | 1.3 + 1.1 | 2.2 |
| Atomic, the first time: links every file | 11.3 to 12.1 | 13.7 + 6.7 | 2.3 |
| **Atomic, with the kept substitute (`SpareRoot`)** | 3.5 to 4.2 | 4.1 + 1.7 | 2.3 to 2.5 |

So the atomic default fell from 18 to 1.7 times Git, and **misses the target of 1**; `--in-place` takes 0.5.

- **The double exchange stays.** It was to be deleted, for its cost. With a kept substitute that cost is the scan, so `checkout .` keeps its guarantee, and the spare needs
  no protocol of its own. The original also keeps its directories' inodes, which the exchange of a displaced tree would not.
- **The spare is beside the workspace.** Under `.piton` it would be removed with the workspace, but `find` and build tools would see every file twice. Beside it, it can outlive
  the workspace. A job may not reach a sibling, so it learns of the removal from the change time of a file that both link.
- **It is never trusted.** It is compared before its use, and again afterwards, for files that were written by path meanwhile. Directory times would be cheaper, but do not show
  that an ancestor was renamed.
- **Price.** Every file has two links. A process that starts by path during the exchange stays in the spare, and the next checkout removes what it writes there.

**What the tests found.** Removing the spare's link to an edited file changed that file's status, so `--clean` saved it. An interrupt while an outgoing file was hashed
returned an incomplete original to its path; that was possible in 0.6.0 too.

**What limits it.** A timeline of the job's samples shows three comparisons of about 0.6 s, and between them a mostly idle job for 2 s, while the host reads the index about ten times.
I guessed that the round trip of each 256 KiB was the cost. Reading three parts ahead with a larger socket buffer gave 2.7 to 4.9 s, no clear gain, and was
dropped. Next: fewer passes over the index, which checksums for each block and a table of directory offsets would allow.

**At 30,000 files both ways miss.** `piton sim bench --sections workspaces`, medians of 5 at a load average of 70 to 90, on a host that had just started: atomic 1,106 ms, `--in-place` 541,
Git 340. Before, on ext4, it was 3,360 against 402. The in-place protocol makes several round trips for each changed file, which I suspect but have not profiled. In that run `status` took 48 ms
against Git's 97, `commit` 129 against 199, and `land` 206 against 218; `git commit -a`, which looks for no new file, took 73 to 102.

[A later change](one-scan-reuse.md) replaced the spare's two comparisons, and batched the round trips.

## A large checkout

The host decompressed on the thread that sends, which was over half of that thread's time. `PieceDecoder` moves that to other threads, and the job uses longer batches on up to 16.

| Job, warm host | Before | Now | Peer |
|---|---|---|---|
| 29,335 files; the sending thread's CPU | 0.58 s | 0.31 s | |
| The same; wall, 8 runs | 0.70 s, one figure | 0.45 to 0.90 s | `tar x` 0.39 to 0.44 s |
| Everything; one run | | 8.9 s | `git checkout` 16.5 s |
| 32 of 29,335 files at once | 10 failed | None failed; 11.3 s in all | |

The first row puts the floor on an idle machine at 0.75 times `tar x`, but **the measured wall time misses the target of 1**. The sending thread's profile is now flat: its largest parts are
copies, wake-ups, and the decoding tasks that it runs itself when the pool is late. Sending compressed objects to the job would halve the copies, but needs zstd in the launcher.
