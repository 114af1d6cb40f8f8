# Git import

All figures are from a 32-core machine that other builds and tests shared; the load average is given. The real
repository is Apache Maven: 13,316 first-parent commits, 677 MB of file versions, 220 MB compressed.

## Shape

A changeset lists only its own files, and the store derives the trees. A commit's conversion therefore needs only
its tree and its parent's, and all commits convert in parallel. Blobs upload in 1 MiB batches, six at once. One
thread lands up to 512 commits per request, after a barrier on the uploads.

There is no state file, which could disagree with main after a lost reply. The last imported commit is read from
main, and each batch is a compare-and-swap on the tip. Lands between imports are the hard case: a later import must
still know their paths. Imported changesets carry the sequence of the first land, so a main that only imports
resumes by reading one changeset, and any other scans from that land.

| Run | Load | Time |
|---|---|---|
| Importer alone, uploads discarded, 8 + 8 threads | 5 | 7.6 s, 8.2 s |
| Through a host into the default 10-node cluster, cold JVMs | 92 | 28.4 s: 469 commits/s, 24 MB/s |
| The same, an earlier build | 95 | 45.4 s |
| Second run, nothing new | about 90 | 1.7 s |
| Export, 726 MB | about 90 | 33 s |

In the 28 s run the importer used 46 CPU seconds and the nodes 202, of which the stores 130, so the next gain is on
the server. In the importer, zstd is 46% of Java samples. Export gave Git's tree id at all 13,316 commits.

## A fair lock made large commits serial

The test is two commits: add 500,000 small files, then move them all.

| Version | Load | Time | System CPU |
|---|---|---|---|
| A task per file, fair lock in the uploader | 17 to 22 | 82 s, 47 s, 54 s | 43 s, 44 s (last two) |
| A task per 128 files | 17 | 42 s, 86 s | 28 s, 46 s |
| And an unfair lock | 36 | 6.0 s, 7.1 s, 8.6 s | 4 to 8 s |

The system time pointed at thread wakeups, and the first guess, a task per file, was wrong: grouping gained nothing
measurable. A CPU profile showed no hot method. Five thread dumps did: 38 of 50 stacks were parked on the uploader's
lock. A fair lock hands over through the scheduler once per blob. The unfair lock was not measured without grouping.

This test runs in a 1 GiB heap and fails in 256 MiB. Additions stream, but rename detection holds every deleted file
of a commit, up to 500,000.

## Renames

The goal is agreement with `git blame --first-parent`, which looks for a source for each added file by itself.
JGit's `RenameDetector` pairs all files of a commit at once, and needs them all in memory, so only its similarity
index is used; the detector itself was not measured. On 2,000 random additions of the 22,281 (9 empty), Git followed
a rename for 549, and the import agreed with Git on all but 4. In those, both found a rename, from different
near-duplicate test files.

## JGit's side effects

By default JGit runs `git` to find the system configuration, and writes probe files to measure timestamp resolution.
An import should only read. `JgitEnvironment` turns both off; `strace` shows no child process and no probe file.

## At 3 million files

The first import of 3 million files and 1 million commits needed no fix to be correct. One request is in flight at a time, so a
batch's check, sequencing and applying add up. Two profiles of 10 s of the store, on the shared machine, showed random reads
in two of them:

| Stage | CPU | Cause | Change |
|---|---|---|---|
| Checking that each blob exists, during the first commits of 500 files | 3.5 s, on one thread | A database read for each file | The commits of a batch are checked in parallel |
| Sequencing, during commits of up to 3 files | 6.0 s, of which 3.8 s read trees | The tip's trees do not fit the cache | The leader and each follower prefetch a batch's trees in parallel |

Each change was later timed by itself, with the switches of `30c06bc`, which alternated every 1 to 2 s during an import of 300,000 files and
100,000 commits into 3 stores with 512 MiB heaps. **The machine was shared**, at a load average of 40 to 77. Each figure is one import, in commits/s.

| Change, and the commits that it was timed on | With it | Without it |
|---|---|---|
| Prefetching, on commits of up to 3 files | 1,671, 1,598, 943 | 1,402, 1,404, 775 |
| The parallel check, on commits of 500 files | 62, 54, 40, 61 | 43, 50, 30, 31 |

The idle machine had room for one import of the full size. With both changes, at `7ed41cd`, into 3 stores
on the idle machine, one run each:

| Repository | Time | Commits/s | |
|---|---|---|---|
| 3 million files of 100 bytes, 1 million commits of up to 3 files | 375 s | 2,666 | About 14,000 file versions a second |
| Scale 1, with real file sizes, cold JVMs | 12.5 s | 799 | 108 MB/s before compression; 680 commits/s at `d9589ed` |

Without its tree reads the sequencer takes about 0.11 ms for a small commit, so its limit is near 9,000 a second, and the import
reaches 30% of that. Two requests in flight would overlap the stages, but a request names its expected tip by an id that only the
store can compute. That protocol change was not made, for a job that runs once. At scale 1 the limit is different: the import
took about 330 CPU seconds over all processes, JIT compilation and blame included, which is 10 s of 32 cores.

**90 GB.** A hundred times the scale 1 import is 21 minutes. Its 12 million file versions at the large repository's rate take
14 minutes. The two overlap in part, so the estimate is 20 to 35 minutes. It has not been run.

## Parallel checks and tags

A profile of Django with its 528 tags had three quarters of the main thread's samples in the conversion of the tags' commits, one at a time. Tags and branches now share main's queue of conversions,
a batch is compared with Git in groups of 32 commits on several threads, and there are up to 16 threads instead of 8.

| One store; single runs, under different loads | Main landed | Git ids derived | With tags |
|---|---|---|---|
| Before, at a load average of about 190, with a profiler | 100 s | 230 s | 442 s |
| After, at about 120 | 50 s | 100 s | 222 s |

The loads differ, so this shows no gain by itself, and 680 commits/s miss the 1,000 required. What stands in the way: each batch still lands and is checked before the next; the store derives Git ids at half the
rate of the lands, and the archive waits for them; and each tag starts new threads, readers and a cache of uploaded blobs. Overlapping a check with the next land would make a resumed import check two batches.

## Overlapping checks, and tags in full batches

| Change | Reason |
|---|---|
| A batch is compared with Git while the next lands | They were serial. A resumed import now checks two batches |
| The tag with the longest history off main goes first | It brings the commits of its branch's earlier tags in full batches. Failures there are ignored, and recur for each tag that they concern |
| Commits off main are archived after their changesets are stored | The archive then needs no copy of their trees. RocksDB's objects shrank from 190 to 96 MB, which is why the archive's blobs still are not sealed |

One run of Django into one store, on 20 cores at a load average of 47, without an AOT cache: main had landed within 25 s, or over 1,370 commits/s. With Git ids, the archive and 528 tags,
the 52,329 commits took 55.7 s, or 940 a second. A clone had the source's refs and passed `git fsck --connectivity-only`. The earlier 222 s were at a load of 120, and Git ids are now derived in parallel too,
so **no change was timed by itself**. Over half of the time is now after main's last land: the archive, and the branches of tags one after another.

## Where the import waits

Django with tags into one store at a load average of 110, which took 284 s instead of 56. The seconds in which the import's main thread waited, from Flight Recorder:

| It waits for | s |
|---|---|
| The store's land of a batch of main | 94 |
| That batch's uploads; the previous batch's check | 22; 7 |
| Git ids, which were 10,000 changesets behind after main's last land | 23 |
| The branches of tags, one after another: storing; converting; uploads, lookups and checks | 24; 20; 24 |
| The archive's lookups and entries | 23 |

The store used 378 CPU seconds and the import 195, of which zstd is the largest part. On 32 idle cores the generated repository, with 10,000 commits and three stores, took 30 and 41 s.
Django has not run on an idle machine, so 1,000 commits/s remain unproven. Nothing was changed. The next steps are to send a batch while the previous one is applied, which needs its expected tip
before the store has computed it, and to import the branches of tags side by side.
