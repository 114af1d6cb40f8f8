# Ways around creating a job's files

## Problem

Creating the files is over half of [a checkout's CPU time](host-tail.md#roofline). This entry asks whether the kernel offers anything
cheaper, and what a self-contained native client would save over [running the checkout in the host cache](../docs/jobs.md).

## Method

One job of the `peak` trace: 300 files in 77 directories, 1.98 MB, about 440 KB compressed. Each option is a static C program outside the
repository, with its input in the page cache. A second process reads every file once, and a third removes everything.
Figures are medians of 30 runs in CPU ms of those processes, 0.5 of which is each one's start. The options ran in random order on one core
of a virtual machine with Linux 7.3, at a load average of 15 to 23 on 32 cores. The totals of three rounds differed by up to 30%, and moved together.
XFS and btrfs were on loop devices with direct I/O; ext4 is the machine's disk, without a journal. Work in kernel threads, such as writeback, is not counted.

## Results

Create + first read + remove:

| Option | ext4 | XFS | btrfs | tmpfs |
|---|---|---|---|---|
| `tar x` | 20.0 + 5.9 + 14.7 | 22.5 + 6.0 + 10.4 | 29.5 + 7.0 + 22.3 | 12.8 + 5.3 + 5.2 |
| **`openat`, `write`, `close`** | 14.9 + 5.8 + 14.4 | 15.7 + 5.8 + 10.4 | 19.9 + 7.4 + 22.5 | 8.0 + 5.3 + 5.2 |
| The same with empty files | 10.8 + 4.8 + 11.6 | 11.7 + 4.9 + 8.3 | 13.0 + 5.6 + 19.4 | 5.3 + 3.8 + 4.0 |
| One io_uring submission | 20.9 + 5.8 + 14.5 | 22.3 + 5.9 + 10.0 | 25.3 + 7.2 + 22.2 | 12.8 + 5.4 + 5.3 |
| `copy_file_range` from unpacked objects | 17.0 + 5.8 + 14.6 | 20.4 + 20.3 + 10.0 | 22.0 + 18.4 + 22.2 | 10.4 + 5.3 + 5.2 |
| Reflinks of unpacked objects | | 20.0 + 19.5 + 10.6 | 21.8 + 18.0 + 22.2 | |
| overlayfs on a tree that exists | 1.8 + 9.4 + 3.2 | 1.7 + 9.4 + 2.7 | 1.8 + 10.4 + 3.0 | 1.5 + 9.5 + 2.4 |
| overlayfs on a new tree of hard links to unpacked objects | 8.7 + 8.9 + 11.8 | 9.0 + 8.9 + 8.5 | 13.5 + 10.1 + 18.8 | 5.0 + 9.2 + 4.6 |
| overlayfs on a new EROFS image file, copied from a ready one | 4.7 + 13.0 + 7.4 | 3.2 + 12.9 + 6.4 | 3.4 + 13.1 + 7.2 | The mount failed |

- **The inode is the cost.** Empty files take 65 to 75% of the time of full ones, so no way of avoiding the copy can gain much.
- **Reflinks lose.** A clone costs more than writing 6 KB, and shares no page cache: the job's first read goes to the disk, and took 56 to 63 ms of
  wall time against 6 to 11. `copy_file_range` clones on those file systems, with the same result.
- **io_uring loses.** It hands each creation to a worker thread, which on one core saves nothing. This prototype also resolves whole paths.
- **overlayfs wins only if the tree exists:** 14 ms in all against 35 on ext4. The tree is that of the job's paths at the current tip, so a host must often build it.
  With hard links the total is 29, before unpacking any object. An image avoids the inodes on disk and takes 25, before building it.
  A job that reads few of its files gains more from both.

| Option | What the job's container needs |
|---|---|
| io_uring | A seccomp profile that allows it |
| Reflinks, `copy_file_range`, hard links | The cache's unpacked objects, on the target's file system. A job could then read them without a token |
| overlayfs | The same, read-only, and `CAP_SYS_ADMIN`. It also mounts in a new user namespace, but only that namespace sees it, and the job's later commands are outside. `rename` of a checked-out directory failed there with `EXDEV` |
| EROFS | `CAP_SYS_ADMIN` on the machine; a user namespace is refused |

A mount is also no ordinary workspace: it must be unmounted before it can be removed or renamed, and its lower directory must outlive the job.

## A self-contained client

The prototype decompresses with libzstd and hashes with OpenSSL. It parses no tree, uses no socket, and writes no workspace state, so it is a lower bound.
The host's share for it is what a warm one-core host took to send the same objects compressed, over HTTP on loopback.
The hosted path is commit `9d00fc9`, by id, with every object in memory. CPU ms to create the files on ext4:

| Design | Job's process | Host cache | Sum | Against `tar x` |
|---|---|---|---|---|
| Creating the files alone | 14.9 | | 14.9 | 0.75 |
| Self-contained client | 19.2 | 2.3 | 21.5 | 1.08 |
| Hosted | 15.6 | 11.4 | 27.0 | 1.35 |

The launcher is within 1 ms of the floor. In a profile of the host, 47% of the samples are Java code from C1, with no method above 2%; 27% are zstd, 16% the
kernel and 8% the JVM. Decompression is in both designs, so the client's advantage of at most 5.5 ms is the checkout's logic in Java, less its own hashing.

## Decision

Files are created one by one. Nothing that an unprivileged container can use is faster. The mounts would suit a runner that prepares the container
and has the privilege anyway; they were not built. A self-contained client could save a fifth of the CPU time, but would repeat the walk, the path rules, the atomic
publish and the workspace format in C.

## What failed

The first run timed each option ten times in a row, and the machine's drift then exceeded the differences: on ext4 with a journal, decompressing and hashing
appeared to add only 0.7 ms, against 4.2 in random order. Its btrfs of 1 GiB also made each write wait, for 109 ms of wall time against 27 on 16 GiB.
