# What a workspace records

## Finding local edits

Git records each file's status at checkout. That adds a `stat` per file to the main job, for workspaces that
mostly never run `status`, and the entries are racy anyway because the files are as new as the index.

Rejected: one timestamp for the whole checkout, trusting files whose change time is older. Swapping two
directories changes no file's time, so it would miss an edit; a test now covers that case.

Chosen: a checkout writes only paths and blob ids, as one stream. The first scan hashes every file and stores a
64-bit fingerprint of inode, size, mode, both times and the boot id. It reads the file system's clock before any
content and stores a fingerprint only for files changed strictly before it, which removes the race. The index is
a checksummed cache that is listed again from the server if it is damaged.

`status` on 5,100 files in 1,700 directories, as whole processes on ext4, interleaved, on a shared machine at load
77 to 96; p50 of 80 runs in ms:

| Round | `piton status` | `git status` |
|---|---|---|
| 1 | 47.5 | 74.9 |
| 2 | 45.2 | 69.7 |
| 3 | 49.1 | 60.9 |
| 4 | 46.1 | 55.5 |

The fastest runs were 31 and 39 ms. The load hurts Git's threads more, so expect a smaller gap on an idle machine.
The price is the first `status` after a checkout: 213 and 403 ms for these 36 MB, in a daemon that had not yet compiled the scan.

Hashing again after a reboot is not enough: a file truncated by a power failure then looks like an edit, and
`land` would publish it. Such files, which differ but are no newer than the state, need `--resolved`.

## Updating in place

The phase is the name of the staging directory, so each step is one rename. Incoming files are staged as a
tree and merged in recursively, and the outgoing list has the index's format, so an in-place checkout holds
neither list in memory. Each outgoing file is checked again just before removal, because recovery may come
long after the crash; one that changed is moved to `.piton/saved`.

Found in review: recovering an interrupted `checkout --clean` deleted files written after the crash. Recovery now
saves them.

## Landing once

Storing only the key is not enough: if the files change before the retry, the same key carries another change
and is refused, and the outcome stays unknown. Always creating a draft first would fix that, at the price of a
second round trip to the stores for each land. So the whole request is stored, with at most 2 MiB of inline
content. The state also keeps the last landed message, so that a run killed between its work and its output
prints the id when repeated instead of "no changes".

The tests fail each system call of `checkout`, `update` and `land` in turn, as a crash, a full disk and an
interrupt, and a system test sends SIGKILL to real processes.
