# The layers of a mount, and its node table

A checkout creates every file, so it cannot beat `tar x`. A mount creates none, but each name that the kernel has not cached costs a FUSE request of 10 to 60 µs. The design question is how much
of the kernel's cache a job at a new changeset can reuse.

| Layout | Shares | Relies on |
|---|---|---|
| A view for each changeset | File inodes and their pages. Every name is looked up again | Documented behavior |
| The same, with shared directory inodes | Everything unchanged | The kernel moving a directory's one dentry between parents under live overlays, which nothing promises |
| **A delta view over a base view** | Everything unchanged since the base | Documented behavior: two lower layers, and whiteouts |

A delta needs no preparation: its name is the two tree ids, and each lookup compares the two entries. Its cost is that a cold host also fetches the base's trees along the paths that differ.

All three were built; the commit "Add the alternative layouts of mounts, to measure them" has them. Whole later jobs on 29,857 files, each at a new changeset, as FUSE requests and wall ms. The machine had 32 cores at a load
average of 27 to 47, and 134 to 147 for the last column, so compare the counts. `tar x` took 2,600 to 3,400 ms. The rows ran in this order; the first two are means, the others medians of 3.

| Job | Files edited before each | A view each | Shared directories | One delta | **Fenwick deltas** |
|---|---|---|---|---|---|
| Reads 10%, 40 jobs | 3 | 7,406; 405 | 373; 132 | 1,254; 214 | 379; 167 |
| Reads 10%, 20 jobs | 30 | 7,001; 406 | 939; 171 | 2,556; 246 | 1,190; 216 |
| Reads all | 3 | 37,150; 2,748 | 3,043; 940 | 20,340; 1,561 | 5,900; 1,115 |
| `rg` | 3 | 34,400; 712 | 269; 409 | 26,070; 704 | 2,925; 919 |

**A wrong guess:** the prototype showed one delta to be as fast as shared directories, but it measured a base that was 30 files away. A delta grows with every land, and each job pays for all of it again, with a negative lookup
for every unchanged name in a changed directory. After 720 edited files it had lost most of its advantage. Rotating the base sooner costs a whole first pass each time. So deltas are stacked as in a Fenwick tree of radix 4: the
view that one job has warmed becomes a lower layer of the next, three of four deltas span at most three changesets, and a mount has at most five layers. That comes close to shared directories without relying on them.

Two runs with shared directories or a view each took 10 and 19 s in the third row, where the others took 1 and 3. The likely cause, not verified: the eviction of old views had dropped the inodes that no recent job had read. A base keeps them.

## The node table

A node id must mean the same to the next JVM. A hash of the key cannot be the id, since nothing maps it back. The table is a memory file that the helper holds, with a slot of 128 bytes for each inode that the
kernel caches, against about 1.1 KB that the kernel pays itself. A file on disk would add writeback, and SIGBUS on a full disk. Only the slots are state; hash chains and the free list are derived at each start, so a kill
at any instruction can at worst leak a slot. `st_ino` is a hash of path and content instead of the id, so it survives the inode's eviction.

The kernel would cache old views until memory runs short. The host invalidates a view once 24 others have been used after it, which bounds both the kernel's caches and the table. After 1,000, 2,000 and 3,000
jobs of 8 users beside 300 lands, the table had 1,117, 1,193 and 1,228 nodes. The helper had the same 856 KB, 22 descriptors and one mount each time, and the host the same 170 descriptors.

## Hits and misses

A thread that reads the device must not wait for the upstream, or an outage would stop the hits too. The cache has no call that only looks, but it reports each upstream wait to its `RequestContext`. Readers run under
a context that throws there, and the request then moves to a virtual thread.

## The parts of a mount in 0.7.0

| Part | Role |
|---|---|
| Views | The FUSE root has a directory for any tree. A mount adds one delta to up to four views that earlier jobs used, so the kernel asks only about the directories that differ. It gets a new base once about 3% do. All views share the inode and the pages of a file |
| `NodeTable` | Says what each inode stands for. It is a memory file that the helper keeps, 128 bytes for each inode that the kernel caches |
| `Prefetcher` | A miss also fetches the small files beside it, or the trees below it. It counts as 1 MiB toward each directory above, which is fetched whole once that covers its size. A miss in a queued batch runs that batch at once |
| `ReadHistory` | A mount fetches the new versions of the paths that earlier jobs on the host have read |
| `MountStamp` | An unchanged directory has a hash of its tree as its status change time, which is how `status` skips it |
| `.piton/mount` | A read-only view of the real `.piton`, through which `land` syncs its record |
| The helper | Holds the FUSE descriptor across restarts of the host, creates the overlays, reads named paths into the kernel's caches on a host with over two cores, and removes their files when inotify reports the last unmount |
