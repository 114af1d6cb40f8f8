# leads-2, checkouts-11. An edit that changes no time is invisible

**Found by.** Independent testers of checkouts (models).

**How it showed.** A write through `mmap` was missing from `status` and from a land, survived `--clean`, and was destroyed by a plain checkout (leads-2). An edit during a checkout that kept the size and restored the modification time was invisible afterwards (checkouts-11).

**Cause.** A file with its recorded status is not read. On tmpfs, a write through a mapping sets no time. On a disk, only the first write to a clean page does. A checkout's own links overwrite the change time, the only trace of the other edit.

**Fix.** Four rules. A checkout without `--clean` hashes each file that it removes. On tmpfs, a file is hashed if its access time, which `mmap` sets, follows its modification time; Piton's own reads use `O_NOATIME`. A scan starts the writeback of a file before it records its status, which makes the next write to a mapped page set the times. A checkout hashes each file whose change time it has overwritten, before it records the new one.

**Rejected.** A comparison just before each link leaves the rest of the checkout as a window. A read lease shows a writable mapping, but delays other processes and sends a signal. Hashing every file on tmpfs costs a whole read for each command.

**What remains.** On overlayfs neither the rule for tmpfs nor the writeback applies. A status that a checkout records, rather than a scan, has no writeback before it. In both cases an edit through a long-lived mapping can stay invisible, but only `--clean` destroys it.

**Cost.** On tmpfs, each command hashes the files that a build has read. A reuse hashes the files that it relinks, and without `--clean` the outgoing ones twice.

The table has a hosted `checkout --clean` after 10 scattered edits of files of 6 KB, in ms, on ext4: the fastest of 20 checkouts, as the range of three alternating runs.
The machine's load average was 70 to 120 on 32 cores, so only large differences mean anything. The hashing of a large workspace's incoming files came later, and is not measured.

| Files | 0.7.0 | The other checkout fixes | Also with the hashing |
|---|---|---|---|
| 400 | 100–158 | 86–166 | 175–210 |
| 1,500 | 201–245 | 227–348 | 254–274 |
| 10,000, with a spare | 96–150 | 90–164 | 100–122 |
| 10,000, the one checkout that creates the spare | 477–528 | 296–1,032 | 779–1,031 |

**Test.** Four tests of `LocalDataTest`.
