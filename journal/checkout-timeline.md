# The timeline of one checkout

## Problem

`piton checkout` of 300 files took [0.73 times the Git mirror](checkout-process.md), and 0.5 is required. On a one-core host
the command cost 27 ms of CPU, and the fleet's p99 is [about five service times](host-tail.md). Replacing a workspace took
[up to 4.8 times](interfaces.md) a fresh checkout.

Unless a section says otherwise, figures are from 8 reserved cores of a shared virtual machine with ext4, whose other cores were
loaded: the same build took 14 to 31 ms at different times. Variants therefore alternate command by command, each in its own daemon.

## Timeline

Temporary timestamps in the daemon; medians of 80 commands, in ms since the process was spawned. In the first column the nodes had
answered 5,000 reads of main. In the second they had answered 320, as in `piton sim bench`, the machine was busier, and picocli was gone.

| Event | Warm nodes | New nodes | Floor of the step |
|---|---|---|---|
| The daemon accepts | 1.6 | 1.7 | An empty static program takes 1.2 with its exit |
| The arguments are parsed | 2.7 | 2.5 | One thread wake-up, 0.1 |
| The read of main starts | 3.1 | 2.9 | One more |
| The first object arrives | 5.7 | 6.5 | |
| The last object arrives | 6.6 | 7.7 | |
| The files are written | 12.2 | 13.6 | 16 ms of CPU on 8 cores, 2 |
| **Main arrives** | **11.3** | **21.1** | About 25 wake-ups in sequence, 2.5 |
| The directory is renamed | 12.9 | 21.6 | |
| The exit code is sent | 13.4 | 22.4 | |
| The process has exited | 13.8 | 22.9 | |

**Wrong guess:** that the files were the cost. They are written while the read of main passes through three caches, the leader and a
follower, and on new nodes that takes longer. Each cache took 2 to 4 ms, with a flat profile.

## Training the AOT cache

Code that runs once per request stays in C1's profiling form until C2's threshold, 5,000 to 15,000 calls later. A host with five jobs a
second waits for that for a quarter of an hour or more, and so does every cache after a restart at low load. The AOT cache's profiles shorten the wait only for
methods that C2 compiled during training, and 40 training jobs got no per-request method there.

Each figure is a new cluster: 320 checkouts, then the median of 80, in ms. The runs alternated, at a load average of 100 to 240.

| Training | Checkout | Cost |
|---|---|---|
| Before | 22.0, 22.6, 22.8, 22.5 | |
| Thresholds times 0.01 in the nodes and the client, 80 more jobs | 19.7 | |
| Times 0.03 in both, 600 more jobs | 16.1, 17.8, 16.6, 16.9 | A JVM's first command is 10 to 25% slower |
| **Times 0.03 in the nodes, 400 more jobs** | **16.5, 19.0** | The build takes 14 s longer, and `node.aot` grows from 55 to 63 MB |

Unlike [lower thresholds at run time](checkout-process.md), this compiles only the code of the main job early. In two pairs of runs, cold
checkouts per CPU second (203, 192 before; 229, 156 after) and lands a second (1,932, 2,322; 2,186, 2,018) differed only by noise. So did the start of
a one-core host, which [ignores the profiles](host-compilation.md). The gain ends once a node has served some thousands of requests.

## On an idle machine

32 cores, ext4, `piton sim generate --scale 0.3 --commits 100 --seed 5219`. `piton sim bench --sections checkout` of `c164738` timed three
builds in rotating order through `--executable`. Every answer was right. That build had temporary switches for the second table.

| p50 ms | `a0eaae0` | `c164738`, trained as before | `c164738` |
|---|---|---|---|
| `piton checkout` | 18.0, 19.7, 20.0 | 19.9, 17.2, 16.9 | **17.4, 15.8, 16.5** |
| In place | 18.7, 21.3, 21.0 | 20.5, 18.8, 18.1 | 17.5, 16.3, 17.1 |
| Git mirror | 24.4, 24.3, 25.3 | 26.7, 25.6, 25.0 | 25.7, 24.7, 25.9 |
| `tar x` | 18.3, 19.4, 17.4 | 21.7, 18.6, 19.1 | 18.9, 18.9, 18.8 |
| Piton / mirror; 0.5 is required | 0.74, 0.81, 0.79 | 0.74, 0.67, 0.68 | **0.68, 0.64, 0.64** |
| Piton / `tar x`; the goal is 1 | 0.98, 1.02, 1.15 | 0.92, 0.93, 0.89 | 0.92, 0.84, 0.88 |

The command is 1.2 times as fast as `a0eaae0`, and **still misses half of the mirror's time.** The training won each round, by only 0.5 to 2.5 ms, and its ranges overlap.

| One change left out; one cluster, three rounds | At main | By id |
|---|---|---|
| None | 15.5, 15.2, 14.5 | 13.6, 15.2, 15.0 |
| Parsing without picocli | 17.1, 16.1, 15.0 | 15.4, 15.5, 15.5 |
| Closing the staging container in the background | 15.5, 15.4, 14.1 | 14.3, 13.9, 15.4 |
| 16 writer threads instead of 8 | 15.4, 15.6, 14.1 | 14.5, 15.1, 15.6 |

- The last two show no gain here. On the shared machine the background close cut the time from the rename to the exit code from 0.73 to 0.26 ms, and its p98 from
  2.8 to 0.5: the last close of a removed directory waits for the device to discard its block.
- **Second wrong guess:** that the read of main is the only limit. A checkout by id reads no main, and takes as long. Here the writing is as slow as the read, although it
  has twice the threads, so 13 ms needs both to be shorter. The cause is not known. On the shared machine a sixth of the writers' samples spun on the lock of a directory that
  two batches share; batches that end at directories were not tried.
- The one-core compiler options in the daemon and the host of an 8-core machine gave 19.8, 17.6, 17.5 ms against 21.2, 19.0, 18.3. They were not adopted, since they give up C2 for
  large checkouts on a machine that has cores for it.

## Replacing a workspace

The first scan now hashes in parallel, and the old tree's subdirectories are removed in parallel, on the writers' pool. A caller runs the tasks that the pool has
not started, so nested tasks cannot deadlock and a small checkout never waits behind a large one. On one core nothing changes.

| 300 files; medians of 25, ms | Round 1 | 2 | 3 |
|---|---|---|---|
| Both serial | 57.8 | 53.7 | 57.4 |
| Parallel hashing | 56.2 | 53.4 | 58.5 |
| Parallel removal | 41.0 | 36.9 | 39.4 |
| Both | 37.3 | 32.8 | 41.2 |

A fresh checkout took 23 ms before these rounds and 16 after them. Removal is the gain, probably because each directory waits for a discard. At this size the hashing hides behind
the read of main; larger workspaces were not timed. Removing the old tree after the command returns was rejected: the job would see it in the parent directory.

## One core

Shares of the daemon's CPU time for a checkout, before these changes:

| Kernel | zstd | SHA-256 | Foreign calls | Compilers | HTTP | picocli | The rest |
|---|---|---|---|---|---|---|---|
| 52% | 11% | 6% | 5% | 5% | 6% | 2% | 13% |

The kernel's part is creating 300 inodes, their pages and the directories. It, zstd and SHA-256 are the roofline, so the command is within 1.5 times of it.

| Change, by itself | Without | With | Kept |
|---|---|---|---|
| A native buffer for each thread, instead of two arenas for each call; CPU ms | 32.7, 32.0, 29.7 | 30.5, 30.7, 29.3 | Yes |
| No picocli; a whole `cat`, ms | 14.8, 13.4, 14.1 | 14.4, 13.1, 13.9 | Yes |
| The same for a JVM's first checkout, median of 5, ms | 1,388 | 1,459 | No gain there |
| Verifying 64 files and then writing them, for the processor's caches; CPU ms | 26.7, 24.7, 24.7, 24.8 | 26.0, 24.3, 24.5, 24.1 | No: 2% does not pay for a second code path |

**A `cat` does not wait for a checkout.** Commands have their own platform threads, and share no lock while they work. With the host and the daemon on one
core, 10 checkouts and 12 `cat`s a second, a `cat` took 9 to 11 ms at the median and 24 to 29 at p98. Giving the writing thread a
100 ms scheduler slice, so that every wake-up preempts it, changed nothing: 9 to 11 and 25 to 35, in four pairs.

**The queue holds its permit while the host fetches its misses,** which looked like idle time to recover. Bursts of five checkouts, 20 ms apart on average, ran against
a host that missed about 40% of the objects, with a delay of about 4 ms added to the round trip. Medians of 70 bursts on each of two cores, in ms:

| Design | Slowest checkout | Mean | A `cat` in the burst |
|---|---|---|---|
| **One permit, as before** | 143, 131 | **102, 100** | **26, 26** |
| Two permits | 140, 142 | 112, 109 | 28, 29 |
| Download at once, and queue only the writing | 133, 132 | 117, 109 | 40, 37 |

The slowest gained little, and the others lost their order of arrival.

## `cat` of 100 MB: not improved

A host that reads the file from its disk cache spends 2 to 3 ms on each 1 MiB chunk, on one thread, for RocksDB's checksum and SHA-256. `curl` takes as long as the command.

| Three alternating medians of 5, ms | Serial | The command verifies on other cores |
|---|---|---|
| From the host's disk | 403, 359, 371 | 367, 373, 391 |
| From its memory | 266, 272, 293 | 222, 236, 225 |

That was not kept: the case with the gap gained nothing. Fetching the chunks in parallel requests was rejected unbuilt, because they would be admitted as
small requests and compete with jobs. The host would have to read ahead.
