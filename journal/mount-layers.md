# The layers of a mount, and its node table

A checkout creates every file, so it cannot beat `tar x`. A mount creates none, but each name that the kernel has not cached costs a FUSE request of 10 to 60 µs. The design question is how much
of the kernel's cache a job at a new changeset can reuse.

| Layout | Shares | Relies on |
|---|---|---|
| A view for each changeset | File inodes and their pages. Every name is looked up again | Documented behavior |
| The same, with shared directory inodes | Everything unchanged | The kernel moving a directory's one dentry between parents under live overlays, which nothing promises |
| **A delta view over a base view** | Everything unchanged since the base | Documented behavior: two lower layers, and whiteouts |

A delta needs no preparation: its name is the two tree ids, and each lookup compares the two entries. Its cost is that a cold host also fetches the base's trees along the paths that differ.

## The node table

A node id must mean the same to the next JVM. A hash of the key cannot be the id, since nothing maps it back. The table is a memory file that the helper holds, with a slot of 128 bytes for each inode that the
kernel caches, against about 1.1 KB that the kernel pays itself. A file on disk would add writeback, and SIGBUS on a full disk. Only the slots are state; hash chains and the free list are derived at each start, so a kill
at any instruction can at worst leak a slot. `st_ino` is a hash of path and content instead of the id, so it survives the inode's eviction.

The kernel would cache old views until memory runs short. The host invalidates a view once 16 later deltas or 4 later bases have been used, which bounds both the kernel's caches and the table.

## Hits and misses

A thread that reads the device must not wait for the upstream, or an outage would stop the hits too. The cache has no call that only looks, but it reports each upstream wait to its `RequestContext`. Readers run under
a context that throws there, and the request then moves to a virtual thread.
