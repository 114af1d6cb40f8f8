# 3 million files with real contents, on one machine

The question was whether any interface costs more with the repository's size than its job needs.

## Generating and importing

| Repository | Options of `sim generate` | Size | Time | Import into one store |
|---|---|---|---|---|
| A tenth, with its history | `--scale 10` | 7.3 GB | At most 90 s on 8 busy cores; 171 s of CPU time | Not run |
| A tenth | `--scale 10 --commits 2000` | 2.1 GB | 15 s on 6 cores, and the same commit id on 2 | |
| Wide | `--scale 100 --small-contents --commits 10000` | 0.8 GB | 40 s on 6 busy cores | 225 s at a load of 70; 1,042 s of the store's CPU time |
| Real source files | `--scale 100 --small-assets --commits 10000` | 5.3 GB | 111 s on 32 idle cores | Stopped after 290 s, at commit 9,191, with 2,999,221 files; 2,014 s of the store's CPU time |
| The real tip | `--scale 100 --commits 20000` | 20 GB | 200 s on 32 idle cores | Stopped after 250 s, at 89% of the files and before the binaries. The store then held 21 GB for 4.4 GB of landed objects, since [uploads ran ahead](low-disk.md#a-wrong-lead) |

The generator was left as it is. The 90 GB of history were not generated. [The whole tip](#the-whole-tip) was served later.

## The interfaces

`scripts/measure-real-size` on the real source files, at `bdef6894`, twice. A checkout of three directories took 27 and 42 ms, and a Git view 143 and 186.
The store was still deriving blame and sealing packs. Blame advanced by about 2 of the initial commits of 3,000 files a second, and was 8,300 commits behind at the end. Blame on demand took 22 ms meanwhile.

- A mount is usable in 151 and 162 ms on a host that has just started, where 300 were required.
- Its first read ends only at 453 and 617 ms, and a later mount with its read takes 59 and 94. A wrong guess was that the prefetcher counts only bytes, and so fetches
  thousands of small files for a miss: it charges 2 KiB an object. 6,000 files took 406 ms at a load of 46, which points to the new JVM and not to the size. That is not proven.
- The plain Git URL is the one cost that grows, since the client gets every tree. On the wide repository a region cache spent 20 to 26 s of CPU time on each clone with a heap of
  3 GiB, and 65 s with 1 GiB: it loaded and translated each tree twice, to plan and to send. With 8 GiB the first clone took 27 s and the second 3.7 s.
- The peer is `git upload-pack` over `file://` on the generated packs, without bitmaps, and not `git http-backend`.

## The whole tip

Git, a store and two caches need four copies, and the machine had 60 GB of disk. So Git's copy and the central cache were on tmpfs, and the store and the region cache on the disk. Nothing limited the page cache, so this run shows what grows with
the size, and not what a disk costs. One run at `185e6306`, on `--scale 100 --commits 300 --seed 3101`: 2,999,988 files, 35.8 GB before compression and 19 GB in Git's packs, a little under the required 22.
Servers had heaps of 6 GiB, and the host 256 MiB and 400 MB of disk. Other work kept the load average at 13 to 55. [Performance](../docs/performance.md#the-real-tip) has the jobs.

| Step | Time | Size |
|---|---|---|
| Generating | 76 s | |
| Importing into one store | 274 s | The store never exceeded its final 21.4 GB, sampled every 20 s |
| A new central cache and a new region cache load the tip, until the cluster is ready | 32 s | 17.5 GB each by then, and 19 GB in the end |
| The region cache's search index | 147 s | 1.5 GB. Meanwhile a literal took 4 to 7 s, and a name 2 to 3 s |
| Resident memory at the end | | Store 6.5 GB, central cache 3.0, region cache 5.8, host 0.4 |

Nothing failed, and no job but the plain Git URL cost more than at a tenth. Its first clone took 13.2 s against Git's 8.0.
A host with 400 MB fetched and wrote selections of 22,554, 47,515 and 96,051 files in 0.66, 1.35 and 2.54 s. That is 1.3 to 1.6 times `tar x`, on tmpfs, and all three equalled `git archive`.
The searches were for names that no file contains, so they time the index and not the reading of matches. No merges landed beside the jobs, other than the script's own ten.

## Mounts over time

One host with a heap of 256 MiB on the wide repository, at a load of 100 to 190. First 300 s of `sim replay --jobs mount`: 5,600 mounts beside 18 lands a second, with no promise broken.
Then 8,000 mounts that each read a file and wrote one.

| After | Live heap, MB | Anonymous memory, MB | The node table, MB | The host's descriptors | Entries in `.mounts` |
|---|---|---|---|---|---|
| 30 s | 92 | 452 | 7 | 201 | 20, with jobs running |
| 5,600 mounts | 102 | 588, and 514 after `System.trim_native_heap` | 27 | 210 | 5 |
| 7,600 | 104 | 528 | 27 | 216 | 5 |
| 13,600 | 104 | 532 | 27 | 216 | 5 |

During the replay the helper stayed at 864 KB, 14 descriptors and one mount.

Under faults, `sim run --jobs mount` ran 360 s of `faults` on 9,000 files, with 322 large jobs, host caches of 24 MiB and a further fault on a host every 17 s.
That was 2,500 mounted jobs, 35 faults that took effect, and one replaced host. No promise was broken. 9% of the jobs got an explicit error, most because their host was down. None got `EIO`,
so this run does not show a read that reaches its deadline.
