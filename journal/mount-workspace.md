# A mount as a workspace

A workspace has an index of every file, and `status` stats them all. In a mount that would fetch every tree of 3 million files, to find a few changes.

## Finding the changes

| Option | Verdict |
|---|---|
| List the upper directory | The plan. But renamed and replaced directories are marked by `trusted.overlay.*`, which only the helper can read: each `status` would need a privileged walk of a job's tree, and a second scanner that interprets whiteouts |
| A virtual extended attribute with the tree id, which overlayfs shows only until a copy-up | Exact, but FUSE caches no attribute, and overlayfs asks the lower layer for one at each file's lookup. `ENOSYS` for `GETXATTR` is what makes a later job send no request |
| **The status change time is a hash of the content** | Chosen |

overlayfs copies up every directory above a change, and a copy cannot keep its `ctime`. So a directory whose `ctime` is the stamp of the base's tree holds exactly that tree, also after a rename
of its parent and after an `update`. The walk enters the same directories that the upper directory has, with plain `stat` and no privilege. It pays one `stat` for each entry of a changed directory, where
a listing of the upper directory would not. The stamp has 58 bits; a collision matters only if a job moves one of two such directories to the other's path.

The scanner did not change. `openIndex` writes an index of the changed directories, in which an unchanged one is a single entry of the kind that the scanner skips for a submodule. Every rule about
ignored files, renames and conflicts therefore holds in a mount without being written twice. One guard was needed: such an entry must never be reported as a deletion, if its directory disappears during the scan.

## The record of a land

The overlay is `volatile`, because otherwise each unmount syncs the whole file system and each first edit its file. `fsync` then does nothing.

| Option | Verdict |
|---|---|
| `.piton` on a second, ordinary mount | `update` stages files in `.piton` and renames them out, which would become copies |
| The record in the directory under the mount | It outlives the container, and alone it is useless: the rerun also needs the edits that it landed |
| `syncfs` | Waits for every other job's outputs |
| **A read-only bind mount of the real `.piton`** | Chosen. `fsync` works on a read-only descriptor, and reaches the same inodes |

A durable record helps only if a command can reach it after the reboot. So the helper keeps an interrupted mount under the identity of its directory (user, inode and birth time), and the next `piton mount` there
attaches it again. If it has no local data, the host replaces it silently. Otherwise the command exits 1, as `checkout` does for local edits, and the workspace's own rule marks every edit as unresolved after a reboot.
Only mounts of an earlier boot are resumed, since one of this boot may be in use in another container.
