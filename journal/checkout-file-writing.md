# Writing a checkout's files

## Problem

A typical job is 300 files, 2 MB and 100 directories. The whole `piton checkout` process should beat `tar x`
of the same files, although it also decompresses and hashes them.

All figures are from a 32-core VM that was shared with builds and tests, at load averages of 8 to 110.
Treat gaps under 15% as ties. The files are generated text with log-normal sizes.

## Roofline, one core, tmpfs

| Part | ms | Source |
|---|---|---|
| zstd and SHA-256 of 2 MB | 4.9 | The download into a sink that only verifies |
| Kernel: 100 directories, 300 files, their pages | about 6.5 | A checkout's 11.3 less the line above; the daemon's system time was 6.9 |
| Launcher process | 1.5 | Its CPU time |
| Sum | 12.9 | `tar x` took 13.1, with its `chown`, `chmod` and `utimensat` calls |

So one core can at best tie with `tar`, before any HTTP. Beating it takes more cores, or hiding the work behind
the read of main ([checkout-overlap.md](checkout-overlap.md)).

## Options, each by itself

In process, with the object stream replayed from memory; p50 of 150 runs on tmpfs.

| Design | ms |
|---|---|
| NIO with full paths, one core, with no staging, lock or index | 10.6, 11.9 |
| `openat` and `mkdirat` through foreign functions, one core, with all three | 11.3, 12.1; 16.3 while still compiling |
| 2 writer threads | 8.1, 8.7 |
| 4 writer threads | 5.5, 5.8 |
| **8 writer threads, batches of 16 files** | **3.8, 4.6** |
| 8 threads, batches of 8 | 4.2, 4.6 |
| 8 threads, batches of 32 | 5.5, 6.2 |
| Replacing an existing workspace, one core | 22.3 |

Wrong guess: that relative system calls would be clearly faster than NIO at depth 10. They tie. They stay
because NIO has no `RENAME_EXCHANGE`, no `mkdirat`, no lock on a directory, and encodes names by the locale.
With `O_NOFOLLOW` on one name at a time, no tree can make a write leave the staging directory. One
method handle serves all functions, and the one-method interface is also where tests inject faults.

On ext4, runs that deleted each checkout before the next were too noisy to use (NIO 88 ms, system calls 26 and
33, `tar` 28). The whole-process runs below interleave the commands and delete at the end.

A file costs three system calls and a directory three. There is no `stat`, `chmod` or `fsync`. Chunks of a
large file use `pwrite`, so they take the same parallel path as small files.

## The whole process

Against a local cluster over the host's socket, interleaved with `tar x`; p50 in ms.

| Load average | File system | By id | At main | `tar x` |
|---|---|---|---|---|
| 40 | tmpfs | 10.0 | 18.5 | 13.5 |
| 55 | tmpfs | 11.6 | 28.5 | 13.2 |
| 61 | tmpfs | 21.3 | 26.9 | 13.9 |
| 57 | ext4 | 23.2 | 30.7 | 22.2 |
| 66 | ext4 | 18.6 | 22.2 | 21.6 |

At main the time is the read of main, which crosses several processes and took 10 to 25 ms by itself at these loads.

With the daemon limited to one processor, a checkout by id cost 18.4 ms of CPU there (compiler threads
excluded), 3.3 in the host cache and 1.5 in the launcher: 23 ms, against 13.3 for `tar`. That is a miss. In a
profile, zstd and SHA-256 were 43% of the Java samples. Most of the rest is code that runs once per command and
so compiles late: sending the HTTP request (about 20%) and parsing arguments (7%). File handling hardly appears.

## Bounds

3,000,000 empty files checked out in 12.9 s with a 48 MB heap, and their index is 131 MB. A file of
2 GiB + 6 bytes landed and checked out with a 96 MB heap, and compared equal.

## Staging

One fixed staging name per target would never be cleaned when every job has a new target, and random names
beside the target would make each job list a huge parent. So staging directories share one container per user,
which exists only while it has entries. `flock` on the directory tells live from stale, and after the rename the
same lock is the workspace's.
