# Simulating large jobs, and 0.6.0 as their baseline

The peak has 290 jobs a second of 3,000 to 100,000 files, on one-core hosts. The simulator hashed a job's files in Java after it had ended, and a mounted
job copied its paths with `cp`. Neither can time a job that reads a tenth of a mount, whose files are gone when its container ends.

## The job

`piton-job` runs the checkout or the mount, and then reads and hashes inside the container. It prints its own end time, so the removal of the overlay does not count.

| Question | Options | Choice |
|---|---|---|
| The hash | CRC32C is nearly free, but the checker would have to inflate every blob. The Git blob id needs no content there | SHA-1 with the processor's instructions. One pass over 7,938 files and 114 MB took 149 ms, system calls included. The peer pays the same |
| Which tenth | A list of paths is what the mount benchmark uses, but that is about 1,000 paths for each line of the trace. Whole subtrees would favor the prefetcher | A hash of the path, in 10 classes. The job must list every directory, which costs a mount more than a list would, and it lets the digest cover every name |
| Dependent reads | A walk whose set of files depends on content must be replayed by the checker: about 10,000 steps for each of 58,000 jobs | Content selects only the order, among the entries listed so far. The digest is that of the tenth |
| Overlap | A common prefix of libraries gives the smallest jobs one shared module | Modules with a power-law popularity, whose exponent is fitted by bisection |
| A land of 5,000 scattered files | At 50 merges/s it would always conflict | Other merges avoid its files |
| A replaced host's pause | 15 s was the first guess. A one-core host warms up for 10 to 20 s, and at a load of 80 jobs waited up to 11 s more | 30 s, so 5% of the hosts are idle |

On 300,000 files, 5,820 generated jobs had 3,001 to 99,905 files, 69% up to 10,000 and 4.9% over 30,000, with a mean of 11,531. Neighbors shared 38%.
No job selects the binaries in `third_party`, which are three quarters of the compressed tip.

**Not verified:** the content of the nine tenths that a job does not read.

## Histories

Ten minutes of the whole peak, with results from the model and random latencies: 3.5 million jobs in 1,000 histories.

| | Each host | The auditor |
|---|---|---|
| Gzipped JSON | 337 to 373 KB | 1,257 KB |
| Packed against the trace, without counters and clock probes | 33 to 36 KB | 734 KB |

Paths and merges' files come from the trace. Hashes do not compress, so a read keeps 32 bits of its digest and 16 of its changeset id: a wrong read
passes once in 4 billion. One sum over all ids would save 2 bytes a job, but could not name the wrong read.

The check took 96 s and 168 s of CPU time in a heap of 4 GiB. A tenth's digest has a timeline for each selected directory and class, built on first use.

## The baseline

`scripts/replay-on-one-core`: three hosts that start empty, each pinned with its jobs to one core; no delay on any link; 300,000 files with `--small-assets`.
Each of three seeds ran 15 s of `peak` and 60 s of `full`, with 1 merge/s, no scattered land and no replacement. 0.6.0 has no mounts, so its large jobs are checkouts.
It ran at the same time as the second column, on other cores. **Other work kept the machine at a load of 70 to 100,** so compare the columns, not the targets.

| By seed | 0.6.0 | `bdef6894`, checkouts | `bdef6894`, the trace's mounts and checkouts |
|---|---|---|---|
| Small tip checkout alone, p50 ms | 63, 116, 110 | 62, 59, 66 | 59, 59, 64 |
| The same, p99 | 299, 361, 764 | 330, 392, 578 | 325, 369, 766 |
| Beside large jobs, p50 | 103, 130, 142 | 94, 60, 73 | 72, 51, 50 |
| The same, p99 | 521, 882, 1,155 | 338, 382, 692 | 1,021, 471, 244 |
| Large job, p50 s | 2.4, 3.8, 3.8 | 1.1, 0.8, 2.0 | 1.1, 0.7, 0.9 |
| The slowest that got a result | 58, 43, 36 | 13, 10, 10 | 14, 12, 6 |
| Large jobs that failed, of 61, 46 and 48 | 10, 0, 1 | 0 | 0 |
| Cores of the three host caches | 0.81, 0.81, 0.87 | 0.55, 0.51, 0.59 | 0.65, 0.62, 0.60 |

No run broke a promise. 0.6.0 fell behind until the simulator refused large jobs, and once it closed a job's connection.
Each run repeated 12 jobs with `tar x`, too few for a ratio by kind: they ranged from 0.3 to 6.4 for `bdef6894`.
