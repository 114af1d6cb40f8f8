# Repository size

The target is that no latency at 3 million files and 1 million changesets exceeds 1.5 times that of the 1/100 repository.
Nothing had run at that size. `piton sim scale` now measures it.

## Method

- **The generator's changes did not fit.** With its mean of 9 files a commit, a store had 5.3 GB at 188,000 commits and grew by
  20.6 KB a commit, so three stores would need 66 GB. That import was stopped and kept only for the sizing. The comparison limits commits to 3
  files of about 100 bytes, on both sides. It therefore says nothing about 90 GB of content, which would not fit the page cache.
- **Alternating jobs was not enough on a shared machine.** At a load average of 85 a warm read of one file took 20 ms, against
  3 ms when idle. Waiting for a CPU adds the same to both sides and pulls every ratio towards 1. Only the idle machine counts.
- **No added delay.** With 80 ms between regions every ratio would pass: the worst median differs by 7.4 ms.

## Results

Commit `7ed41cd`, an idle machine with 32 AMD EPYC cores, 3 stores, `--samples 200 --idle-timeout 150`. Large divided by small at the
median, with the range of 3 rounds, and then at p99 of 600 jobs. Every answer was right.

| Job | Warm host | Cold host | No cache |
|---|---|---|---|
| Checkout | 0.97 (0.96 to 0.99); 0.78 | **1.51** (1.48 to 1.59); **1.76** | **1.79** (1.68 to 1.83); **2.25** |
| One file | 0.93 (0.89 to 0.97); 1.00 | 1.01 (0.96 to 1.03); 0.78 | 1.14 (1.07 to 1.17); 1.19 |
| Blame | 0.95 (0.93 to 0.98); 0.85 | 1.28 (1.24 to 1.30); 1.14 | 1.49 (1.41 to 1.53); 1.24 |
| Log | 0.97 (0.96 to 0.98); 1.00 | 1.16 (1.13 to 1.16); 0.92 | 1.00 (0.94 to 1.03); 0.95 |
| Merge | 0.98 (0.98 to 1.00); 0.91 | 0.92 (0.89 to 0.92); 0.81 | 0.97 (0.94 to 1.03); 0.94 |

Cold checkouts miss the target: 7.7 ms against 5.1 through the region cache, and 16.7 against 9.4 from the stores. They were not
profiled. The likely cause is one RocksDB read for each object. The small tip stays in the region cache's memory, while 690 MB of the
large one went to its disk; and the store's 256 MiB block cache holds the small database's tables but not the large one's. Reading a
directory's objects in one batch is the next thing to try. Blame is slower partly by design: a store derives it ahead only for the last
100,000 changesets of a backlog, and the rest on the first query.

[cold-checkout-at-scale.md](cold-checkout-at-scale.md) has the fix, and this table after it.

A store took 13.6 GB of disk and at most 5.7 GB of memory with a 4 GiB heap. The cluster was idle 122 s after its caches started.
The start of a store that holds this state was not timed.

## Replacing a store

A follower with an empty disk had 13.8 GB and answered a read of main after 33.7 s: 410 MB/s, its start included, over loopback.
The 1,124 merges meanwhile had a p99 of 24 ms and a maximum of 34 ms, against 14 to 15 ms at p99 before. Nothing broke.

Reading the code found what would break at 100 GB. The leader keeps 128 to 290 MiB of log, which 50 merges a second fill in
about a minute, so a long download is followed by a second. That one verified every file again before linking it, and could take as long as
the log lasts, without end. It now trusts the files that the same process has just downloaded. The loop was not reproduced.

## Unit costs

| Series | Points | Slope |
|---|---|---|
| Commits of up to 3 files | 4,148 MB at 247,086 commits; 9,478 MB at 736,558 | 10.9 KB a commit, of which 9.1 KB in blob files, mostly trees |
| The same, back to the 6,000 commits that add the files | 1,520 MB | 0.51 KB a file, with 0.13 KB of content |
| The generator's commits | 5,255 MB at 187,753 commits | 20.6 KB a commit, with 1.3 KB of content |

Whole trees are most of a changeset's cost, and would be 1.4 TB after five years. A hard link took 28 µs of CPU on ext4, on the shared
machine; the limit of 1 TB in the operations page follows from that, and was not observed.
