# What a mounted job costs a one-core host

## Problem

On [500 machines](where-the-time-goes.md) the hosts were 68% busy, mostly with mounted jobs. The aim was to halve the cost of one host's share. **It fell by 7%, and that of its mounts by 10%.** Upstream requests fell by 60%. On 60 machines, the medians of large jobs did not move.

## Method

One host's first 26 large jobs of a `full` trace on 300,000 files: 21 mounts that list 212,000 files in 31,500 directories and read 67,000, and 5 checkouts. They run one after another on a new host with 440 MB of cache,
each at the changeset that main would have at 50 lands a second. The host, its helper and the jobs share one core, and every job's digest is compared between variants.

The machine had a load average of 60 to 230. **Separate cores did not help:** equal runs took 8.9 to 12.9 s, probably for the shared caches and memory. So two variants run at once on the *same* core, and each is charged its processes' CPU time.
Equal variants then differ by under 1%. Kernel threads, about 3%, are left out. Compare figures only within a row.

## Where it went

The mounts alone took 11.7 s, with 102,000 FUSE requests: 63,000 listings, 36,000 reads and 2,100 lookups. The host switched context 137,000 times. The kernel sends no `OPEN`, `OPENDIR`, `FLUSH`, `RELEASE` or `GETXATTR`, since each got `ENOSYS` once.

| Part, from profiles of that share | s | Could it go? |
|---|---|---|
| The same jobs again, when the kernel has cached everything: overlayfs, path walks, the job's SHA-1, its container | About 2.4 | No. **This is the floor of any lower layer** |
| The jobs' kernel time for a cold FUSE: inodes, dentries, pages and switches | About 1.8 | Only by sharing directories |
| The FUSE reader, 19 µs a request: a third is the kernel, a sixth zstd and SHA-256 | 2.0 | Little: its Java code mostly misses the processor's caches |
| Fetching 107,000 objects in 2,600 requests, with the collector | About 5 | Partly |

## Each change

| Change, by itself | CPU, s, before; after | Upstream requests |
|---|---|---|
| A large directory's trees arrive in one request before it is divided into batches | Not separated | 2,621 to 1,642 |
| A listing that misses brings the trees below it | | 2,621 to 1,787; 1,010 with both |
| Claims for directories only, and pending paths in a plain map | 11.2; 10.8 | |
| A lookup that misses brings the trees of up to 1,800 files | 11.7; 11.7 | For one file on a cold host, 4 to 9 misses instead of 8 to 10 |
| **All, on the whole share,** in four pairs | 20.6 to 21.9; 19.3 to 20.2 | 2,440 to 980 |
| Of that, the mounts | 14.2 to 14.8; 12.8 to 13.3 | |

The last two rows also hold an hour of other changes to the host.

**Half of the upstream requests were for one tree,** and each waited for the last. That cost 0.3 ms of CPU each here, but in the fleet also a round trip and the region's queue. Whole walks send 7% more objects, which the host often has.

## What failed

**One hash instead of two was the largest gain, and was wrong.** Every decode of a blob from the disk hashes it, so the commit "Hash a blob that a mount fetches ahead only when it is read" skipped the hash and the decompression on arrival:
10.1 s against 11.3, and with it the whole share fell by 12% and its mounts by 18%. But other code relies on the first hash. After one damaged blob from the upstream, `findBlob` trusted its stated size, so `/v1/blobs` could answer with an empty body,
and every reader that does not go through `decodeContent` failed until the eviction. An independent check (by a model) found it. The gain needs a separate kind of log key for unhashed blobs, which only mounts read.

The commit "Try listings without file inodes, shared directories and smaller buffers in mounts" has the first four of these.

| Try | Result |
|---|---|
| Listings without the files' inodes, while jobs open under a third of them | 10.9 s against 11.0: 33,000 fewer nodes, and 25,000 more lookups |
| Directory inodes shared between changesets, which the kernel [does not document](mount-layers.md) | 11% less on 35 jobs, on separate cores, with 97,000 requests against 145,000. It is the bound of any scheme of deltas or redirects |
| Deltas for ten times as many changesets | 15% more requests and 70% more upstream requests |
| `max_pages` of 8, since the kernel allocates a listing's buffer at the size of the caller's, here 128 KiB | At most 0.25 s by the profile. glibc asks for 32 KiB anyway, and large files would take four times the requests |
| No `poll` for a backlog after each request | 8.8 against 8.9 |
| The node table through `LongBuffer`, which C1 compiles better than a `MemorySegment` | 9.9 against 10.0 |
| A prefetch that does not read the local blobs | 13.3 against 13.4 |
| Batches of 32 MiB instead of 8 | 13.1 against 13.2, with 24% fewer upstream requests. A miss would wait four times as long |
| C2 for the file system's package | No gain, on separate cores |
| A young generation of 64 MiB | 8.7 against 9.0, but [worse tails](mounts-under-churn.md#what-failed) |

Rejected from the source of Linux 6.12, without a run:

- **The empty reply at the end of a listing** cannot go. `fuse_readdir_uncached` sends a request for each `getdents`, the protocol has no end flag, and only that reply completes the kernel's cache of the directory.
- **`FUSE_NOTIFY_STORE`** needs an inode, so it cannot follow a lookup, and after a listing it saves only the two switches: about 7 µs of a file's 60, or 2% here. It also locks the page,
  which a concurrent `READ` may hold until this same process answers. A host that is killed then could not exit before the helper's timeout.

**Wrong guess:** that the number of FUSE requests was the cost. The gains came without removing one.

## Yielding to small jobs

A reader [yields](shortest-job-first.md) after each 32 requests, and the prefetcher before each batch. A pause lasts up to 250 ms, which beside endless small jobs would leave mounts 128 requests a second. So a reader then runs for a quarter
of its pause. That floor follows from the constants, and its cost to small jobs was not measured. `piton mount` itself counts as a large job while it waits for the helper, which needs the readers.

## The first read on a new host

It took 160 to 330 ms after the mount, on 300,000 files as on 3 million, so the size was not the cause. A log of loaded classes showed 110 ms in linking zstd at the first decompression, which a node now does on a thread as it starts.
The rest was ten misses in turn, in interpreted code. On four cores, five files took 130 to 280 ms with the lookup's trees, and 63 to 136 with both changes. The mount before it takes about 110 ms.

## The benchmark

[The table](../docs/mounts.md#speed) is from three runs in turn, at a load average of 60 to 160 on the other cores. One run on an idle machine was killed by a timeout of 330 s in its last comparison, and left no figures.

- The first job on one core now takes 0.95 to 1.08 × `tar x`, against [1.23 to 1.29](side-by-side-benchmarks.md#mounts). No change here touches that path, and the conditions differ, so this is no proven gain, and that regression was not bisected.
- A later job that reads all takes 0.51 to 0.61, and a mount by id 1.50 to 1.61 × `piton cat`. Both miss their targets of 0.55 and 1.5 in two runs of three. An earlier commit met both on an idle machine.
- A cold host that reads all named paths takes 1.14 to 1.30, against 1.00 to 1.14, mostly since `tar x` was faster.

### On an idle machine

Three runs at `ef22ee9b` on 32 idle cores, with a new seed (310777) and `--samples 3`. The output was cut before the rows of `piton cat`, the later jobs and the compile, so those are not settled.

| Mount / `tar x` | Required | Idle | The busy 4 cores above |
|---|---|---|---|
| The first job on one core: a tenth; all | 0.3; 1.2 | 0.17 to 0.21; 1.10 to 1.20 | 0.15 to 0.16; 0.95 to 1.08 |
| A cold host, all named paths | 1.5 | 0.63 to 0.71 | 1.14 to 1.30 |
| The first job on all cores: a tenth; all | | 0.37 to 0.48; **2.9 to 3.4** | 0.17 to 0.37; 1.2 to 2.5 |
| A cold host without paths: a tenth; all | | 1.5 to 1.8; 3.5 to 4.1 | 1.7 to 2.5; 3.7 to 3.9 |

The same 66,700 requests take 9.8 to 11.9 s on 32 cores and 4.0 to 5.4 s on one, and twice the host's CPU time. The likely cause is waking an idle virtual core for each request and each reply, which was not profiled.

## What stands in the way

The mounts take over four times the floor. The five checkouts are a third of the share, mostly in creating and deleting files, and no change to mounts reaches them. Of a mount's cost, about 40% is the job's own time, nearly all in the kernel; 20% is the reader,
and the rest is fetching what the job may read: one miss costs as much as 15 objects in a batch, so fetching less does not pay at a tenth. Unhashed blobs and shared directories would each save a tenth more. FUSE over io_uring is disabled on this machine, and was not tried.

Mounts also shared the core equally, so in a backlog all ended together. They now [run in order](mount-order.md), which replaced the readers' pauses above.
