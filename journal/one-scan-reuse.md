# Reuse with one scan, and the CPU of a checkout on one core

The workspace has 29,849 files of 373 MB in 5,541 directories, and 100 scattered files differ. The host and the job are pinned to one core of a machine at a load average of 60 to 150, so the figures are CPU ms:
medians of 4 to 11 runs that alternate with the peer, on tmpfs unless noted. The peer varied by 20% between series.

## Reuse

**Roofline.** One status for each file, and one listing and one look at the access of each directory: about 75,000 system calls and 120 ms.

| After | Atomic: job + host | `--in-place` | `git reset --hard` and `git clean` |
|---|---|---|---|
| The start | 477 + 529 | 207 + 276 | 361 to 379 |
| Batched renames, and no second check of what the plan has seen | | 177 + 212 | 339 |
| A plan without the unchanged siblings | | 131 + 96 | 333 |
| A stamp instead of the spare's two comparisons | 211 + 182 | | 338 |
| Each directory's name decoded once | 183 + 127 | 112 + 73 | 288 to 316 |
| The same on ext4, two series | 246 to 289 + 132 to 141 | 264 + 100 | 380 to 391 |

The atomic column has no figure for the first two changes by themselves. Round trips fell from about 6,600 to 390, and statuses from 133,000 to 50,000.

- **Round trips.** Each changed file took about 60, since paths are ten deep and each level was opened and listed in turn. The batched steps handle only the plain case, and leave the rest to the old code,
  which also recovers from a kill. So there is no new protocol, and a launcher of 0.6.0 just gets no batch.
- **The plan** listed every directory that has a change. A random file tends to be in a large directory, so that was thousands of entries, each written to several lists. A run of unchanged siblings is now one entry (`IndexSummary`).
- **The spare** shares its inodes with the workspace, so only its names can differ, and those change a directory's time. I had rejected directory times because they do not show a renamed ancestor. They do if
  *any* later time discards the whole stamp, since the ancestor's own time changes. The stamp also names the index's status, so any other command that rewrites the index ends it. It assumes that the clock does not step back meanwhile.
- **Incoming files** had no fingerprint after their rename, so the next checkout hashed them and listed their directories. One more rewrite of the index is cheaper.

**Wrong guesses.** The ten passes over the index were only 14% of the host's time; the round trips were 33%, and the plan 28%. I skipped the check for read-only mounts because a status shows a mount, but
not before Linux 5.8, and a test caught it.

**What stands in the way.** The job's scan is now 120 of 310 ms, and six reads of the index through the socket are a sixth of the host's time. The stamp's rule would also spare the listing and the access of
the workspace's own directories, about 45 ms, but an untracked working directory survives a checkout without changing its parent's time.

### The first reuse

It has no spare yet, so it links every file. For 300,000 files and 20 changesets of difference, on 4 cores and tmpfs, one run each:

| | Wall, s | Job's CPU | Host's |
|---|---|---|---|
| The first reuse; without a buffer of 64 KiB for each `flistxattr`, which the kernel allocates | 12.9; 10.4 | 9.9; 8.7 | 10.4; 9.8 |
| Later ones; the same | 1.4 to 1.5; 1.2 to 1.3 | 1.9 to 2.2; 1.5 to 1.6 | 0.9; 0.8 to 1.0 |
| `--in-place` | 0.8 | 1.0 | 0.6 |
| `cp -al` of the workspace | 3.8 | 3.8 | |

`cp -al` is the floor of an atomic first reuse, and already three times a later one, so **it cannot tie with Git**; only `--in-place` can. Linking the spare during the first checkout would move the cost to every job that never reuses its workspace.

The host's one thread was the limit. A profile by phase showed 4.5 of 13 s in a second, complete plan, which wrote four lists of every file only to learn what to link. A new spare now gets one list from one scan, and the plan keeps only the changes.
Any edit, or another umask, falls back to the complete plan. Three alternating runs each, on a new host, in s:

| | Wall | Host's CPU |
|---|---|---|
| Fewer comparisons of paths, and one pass over the directories' access instead of three: before; after | 10.1, 10.4, 10.9; 8.5, 9.9, **11.7** | 10.3, 10.7, 11.1; 9.0, 10.0, 10.8 |
| That, and one scan instead of the complete plan: before both; after | 10.8, 11.4, 12.4; 6.9, 7.3, **12.4** | 10.6, 11.4, 12.2; 6.8, 7.0, 9.5 |

The load average was 90 to 180, and the slowest run of the last row overlapped a build. **Wrong guess:** that the comparisons of paths, 15% of the profile, would show by themselves; the first row is within its noise.
What remains is the links, and a status for every file three times: to plan, to identify it before its link, and to take its fingerprint afterwards, since a link sets its change time.

## A new checkout

| One core | Job | Host | `tar x` | Ratio | Floor |
|---|---|---|---|---|---|
| 29,849 files, before | 648 to 656 | 1,036 to 1,117 | 715 to 732 | 2.2 to 2.5 | |
| The same, decoded into blocks | 532 to 675 | 777 to 1,031 | 609 to 733 | 2.15 to 2.3 | 1.55 |
| The same on ext4, before | 1,134 | 1,115 | 1,320 | 1.7 | 1.25 |
| 300 files, before | 8.7 to 8.8 | 10.3 to 10.4 | 9.9 to 10.0 | 1.9 | 1.25 |
| The same, decoded into blocks | 8.5 to 8.8 | 9.5 to 9.9 | 9.7 to 10.1 | 1.85 | |
| The same on ext4, before | 17.7 | 11.3 | 18.4 | 1.6 | 1.2 |

The floor is the job's time plus zstd and SHA-256, which are 45% of the host's time in the large job and 39% in the small one. **So one core cannot tie with `tar x` of an uncompressed archive.**
The job makes four calls for a file (`openat`, `write`, `statx`, `close`) and three for a directory, and is already below `tar`.

`PieceBlocks` decodes content into the reused bytes that go to the socket, which saves an allocation and a copy of each file, and writes 128 KiB at a time. I expected 17% of the host's time; **it gained about 5 to 10%, which is near the noise.**
The rest of the host's time is the socket at 16%, young collections at 11%, reading the disk cache at 7%, and about 18% of flat code from C1. A job still allocates 585 MB: 355 for two copies of the compressed objects in
the cache's fetch, and 141 for files that exceed a block. A young collection of 16 MiB costs 3 ms whatever survives.

Rejected without a trial: zstd and SHA-256 in the launcher. It would move half of the host's copies, but not the floor, and the static file would need two libraries.

## Several cores

Wall ms without pinning, at a load average of about 60 on 32 cores; one series each. No idle machine was free, and neither reuse nor a whole checkout was run again at 300,000 files.

| | Piton | Peer | Ratio |
|---|---|---|---|
| Atomic reuse; `--in-place` | 312; 193 | Git 445; 443 | 0.70; 0.44 |
| A new checkout on tmpfs; on ext4 | 671; 1,095 | `tar x` 767; 1,422 | 0.88; 0.77 |

The load decides the last row: at a load average of 100, it was 1.85 on tmpfs with the blocks and 1.74 without them.

## 3 million files

Files of about 100 bytes on tmpfs, with one edited, on 32 cores at a load average of 160 to 230. Git 2.39 shares the work tree. Wall seconds of three alternating runs:

| Command | Piton | Git |
|---|---|---|
| `status` | 3.2 to 5.4; 17 with the daemon's start | 17 to 23 |
| `land` | 4.5 to 11.6 | `add -A` and `commit`: 31 to 39 |
| `commit` | 4.6 to 6.2 | `commit -a`: 8.3 to 9.6 |

The checkout took 71 s, and the index has 278 MB. A first attempt failed with a timeout of its upstream, soon after the restore. Reuse was not run at this size.

## Under faults

After the scan for a new spare and [the ring buffer](small-checkout-tail.md#changes), three runs of 200 to 240 s used one host for small checkouts, mounts, and reuses of 11,000 and 22,000 files.
The host was killed 12 times, paused 15 times for up to 12 s, and had its disk cache filled or damaged. The jobs' file system ran out of bytes or inodes 18 times, and 64 reuses got `SIGKILL`.
Each result was compared with a checkout through a healthy host of the earlier build: 1,008 new checkouts, 95 mounts and 166 reuses. None was wrong, and each failed reuse left the old or the new files.
