# W14. A killed checkout leaves neither the old changeset nor the new one

**Found by** an independent tester of the known issues of the clients (a model).

**Symptom.** SIGKILL of `piton checkout .`, or of its host, left files missing until the next command.

**Cause.** A subtree that held the working directory was changed in place, one file at a time, since an exchange would leave the caller in
the displaced inode.

**Fix.** The root is exchanged twice: a complete substitute takes the path, the original is changed in place, and it returns. The substitute
is an ordinary workspace with the record of an ordinary exchange, so a command that reaches it by path keeps it, with any edits. Exchanging
back in that case was rejected, since it would displace the new caller. For a caller that survives in the original, the launcher exchanges
back, because a host cannot reach beyond `DIR`. A launcher announces that with a flag, and an older one gets the old publication. Sending
the whole publication to the launcher was rejected: it would repeat the protocol in C, and not cover SIGKILL.

At first only a workspace with the working directory inside got a substitute. A review of the argument found three more cases that are
possible, and they now get one too: an empty working directory, a directory with its own mode, and files that `--keep-ignored` keeps. Kept
files are linked, and both roots record their inodes, so the displaced one drops those links even if a build has edited or deleted the file
meanwhile. A substitute without the kept files was rejected: after a kill, a nested repository would be missing from `DIR`.

**Impossible.** A working directory is an inode, and one system call replaces one of its entries. So a process that reads by relative paths
can always see an incomplete state if two entries change. So can every reader if `DIR` is a mount point or its parent is not writable, since
`DIR` is then such an inode, or if the file system cannot exchange. Only root can recreate another user's directory or a mount.

**Possible, but not done.** Copying a directory's group, access control list or other attributes needs new operations in the launcher, by
which a host could change who may read a job's files. Without links, a substitute would be a full copy. There is also none for a read-only `DIR`, a
subtree of a `DIR` that is a mount point, kept sockets, pipes or names that are not UTF-8, a host without the memory, or `--clean` of a damaged
workspace. `update` and `discard` stay in place: they hold the only copy of local edits, so their substitute would have to be synced.

**Cost.** Such a checkout takes time in proportion to the workspace instead of its changes. Meanwhile the caller's working directory has
another physical path, and a file that is written by path, even an ignored one, goes to `.piton/saved`. Through a host with 5,000 files, on a
shared 32-core machine at a load average of about 40, the medians of two alternating series of 7 runs were:

| Checkout | In place | With a substitute |
|---|---|---|
| Into an empty working directory | 228 and 321 ms | 447 and 416 ms |
| Two files differ, and 20,000 ignored ones are kept | 99 and 62 ms | 980 and 926 ms |

**Test.** `SubstituteRootTest`, `HostedFaultsTest.substituteLeavesKeptFilesAsTheyWere`,
`CheckoutTest.faultAtAnyCallFromInsideLeavesOneChangesetAtThePath` and
`HostedFaultsTest.callerOfAnInterruptedCheckoutReturnsToItsPath`. `faultAtAnyCallInPlaceNeverMixesChangesets` now rejects links, so that it
still covers the in-place protocol. Both cases of `CheckoutTest` also check the caller's own directory.
`known-bugs/known_clients/interrupted_in_place_checkout_lacks_files.py` shows a parent that is not writable, and is expected to fail.
