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
