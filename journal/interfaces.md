# Every interface, from one file to the whole repository

## Method

One store, one cache of each upper tier and two hosts, on one machine with no added delay. The generated repository has 10,001 commits,
and 29,854 regular files of 460 MB with one incompressible file of 100 MB. Every read is of main, over a Unix socket, and writes to tmpfs.

*Warm* is a host with a 256 MiB heap and a disk cache; the largest reads come from that disk. *Cold* is a host with a 512 KiB cache, no disk
and a running JVM. It reads a new file each time in the 1-file rows; it keeps the answers of `ls` in one directory and of the much-edited
blame, so those two cells are not cold. The command runs in its daemon, the SDK in a running JVM, and a `curl` checkout is `/v1/archive`
piped to `tar x`. Git works on a local bare clone and fetches nothing: `archive | tar x`, `cat-file`, `ls-tree -l` and `blame`.
`git archive` takes 160 ms or more for any selection of this repository.

The columns alternate, 3 to 25 times after a warm-up. The machine was shared, at a load average of 16 to 57. CPU time is of the client,
the daemon and the host. Blame through the SDK and `curl` returns ranges without the lines.

| Median ms: warm; cold | Command | SDK | `curl` | Git | Command, replacing a workspace | CPU ms: warm command; Git |
|---|---|---|---|---|---|---|
| Checkout, 1 file | 12; 12 | 11; 10 | 24; 25 | 187 | 13 | 10; 190 |
| Checkout, 299 files, 2.3 MB | 12; 14 | 11; 12 | 35; 36 | 200 | 22 | 30; 209 |
| Checkout, 3,001 files, 21 MB | 34; 88 | 29; 81 | 133; 178 | 304 | 163 | 177; 393 |
| Checkout, everything | 1,628; 1,745 | 1,590; 1,502 | 2,444; 2,604 | 2,029 | 3,046 | 4,758; 3,036 |
| Checkout, the 100 MB file | 384; 345 | 352; 384 | 506; 420 | 484 | 511 | 675; 524 |
| `cat`, 3 KB | 16; 14 | 15; 15 | 26; 26 | 6 |  | 8; 5 |
| `cat`, 100 MB | 497; 591 | 425; 456 | 466; 378 | 138 |  | 742; 138 |
| `ls`, one directory | 15; 14 | 12; 11 | 26; 23 | 6 |  | 8; 5 |
| `ls -r`, 3,001 files | 28; 36 | 21; 26 | 31; 40 | 38 |  | 25; 38 |
| `ls -r`, everything | 179; 250 | 130; 180 | 119; 183 | 215 |  | 189; 212 |
| Blame, 3 KB | 19; 29 | 13; 19 | 24; 36 | 94 |  | 11; 94 |
| Blame, a much-edited file of 1.6 KB | 19; 18 | 15; 11 | 25; 25 | 15 |  | 12; 12 |

An earlier pass of the same build, at a load average of 75 to 120, took up to three times as long for checkouts.

## Gaps

| Gap | Cause | Outcome |
|---|---|---|
| A JVM's first command, 0.7 to 2.6 s | See below | A quarter to a half removed |
| `cat` of 100 MB, 3.6 times Git | The host verifies what it reads from disk, and the client again; Git verifies nothing here. In one profile most of the host's CPU time was G1's concurrent marking: in a small heap each 1 MiB chunk is a humongous object | Hosts use 4 MiB regions. Host CPU time in six alternating pairs: 430 to 760 ms before, 330 to 530 after. A whole archive: 3.1 to 3.6 s, then 2.7 to 2.9 s. The table is after this change |
| Replacing a workspace of 299 files or more, 1.8 to 4.8 times a fresh checkout | Of the daemon's CPU time for 3,001 files, the two scans for local edits take 27% and removing the old files 16%. Both are serial, while the writing is parallel. The first scan hashes every file, because a checkout [records no fingerprints](workspace-state.md) | Both are [now parallel](checkout-timeline.md#replacing-a-workspace); the table is from before. Overlapping the first scan with the download could save at most the download, a fifth of the time, and nothing on one core. `--clean` skips both scans |
| A small read, twice Git | The read of main through three tiers. `piton cat` took 14.9 ms at main, 4.5 ms at an id, and `git cat-file` 5.4 ms | Inherent: Git's answer is not fresh |
| `curl`, 10 ms more than the command | `curl --version` takes 12 ms or more; `tar` writes on one thread | Outside Piton |

## The first command

A checkout of 299 files in a new JVM with an AOT cache (`PITON_DAEMON=off`), pinned to one core. Medians of 7 alternating runs, in two
series; the machine's speed differed between them. The last three single changes were each measured on top of the first.

| CPU ms | Series 1 | Series 2 |
|---|---|---|
| Before | 1,718 | 2,311 |
| No trust store for plain HTTP (this build also had unrelated commits) | 1,618 | 2,073 |
| Jetty's `referencesPerCacheLine` set, so that it starts no MBean server | 1,383 | 1,525 |
| picocli's search for Groovy off, which opened every jar | 1,621 | 1,864 |
| C2 limited to the cryptography packages, as in the daemon | 1,162 | 1,472 |
| All four | | 1,239 |

- The trust store was the known cost, but the MBean server was larger. It only showed in a profile.
- The daemon's lower compilation thresholds gave back half of the last gain (1,399 ms), so a one-command JVM does not use them. The C2
  limit also wins on a checkout of everything on one core: 3.8 to 4.4 s of CPU time against 6.3 to 6.9 s.
- On one core, wall time exceeded CPU time by 310 ms in every variant of series 2. The JVM waits that long at exit for threads in
  native calls, and Jetty's selector is one. Closing the clients first removed the difference.

| Wall ms, median (range) | Before | After |
|---|---|---|
| One JVM per command, one core, 7 runs | 2,791 (2,241 to 3,001) | 1,359 (1,235 to 1,592) |
| The same on 28 cores | 1,497 (1,229 to 2,135) | 809 (581 to 1,311) |
| The command that starts the daemon, one core, 5 runs | 2,401 (1,969 to 2,624) | 1,824 (1,686 to 2,036) |
| The same on 28 cores | 721 (679 to 864) | 492 (466 to 523) |

Before these changes the compilers had 70% of the samples on one core. Of the main thread's remaining work, the largest parts are linking
the foreign functions of zstd and picocli's reflection.
