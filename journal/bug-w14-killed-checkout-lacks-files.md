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

At first only a workspace with the working directory inside got a substitute. A review of the argument found two more cases that are
possible, and they now get one too: an empty working directory, and a directory with its own mode.

**Failed attempt.** A substitute with links to the files that `--keep-ignored` keeps was built, and undone. A tester showed, without any fault,
that ignored files which a running build wrote by path went to `.piton/saved`, where the next `--clean` deleted them: 31 of 318. Moving them
back cannot order them against writes and deletions in the original. It also took 0.9 to 1.0 s instead of 0.06 to 0.1 s with 20,000 ignored files.
A substitute without the kept files would hide them from that build.

**Impossible.** A working directory is an inode, and one system call replaces one of its entries. So a process that reads by relative paths
can always see an incomplete state if two entries change. So can every reader if `DIR` is a mount point or its parent is not writable, since
`DIR` is then such an inode, or if the file system cannot exchange. Only root can recreate another user's directory or a mount.

**Impossible beside a build, with `--keep-ignored`.** Let `D` be the deepest directory above two changed entries, and let it hold a kept file.

1. A kill may follow any system call, so one call must make both changes. Only the replacement of `D`, or of a directory above it, does that.
2. The replacement must already have each kept entry, so some earlier call was the last to read the original's entries.
3. A build can create, replace or delete an entry between those two calls. No rename is conditional on a directory's content, and an unprivileged
   process cannot lock a directory against such calls: `flock` is advisory, and a lease covers only the opening of a regular file.
4. After the replacement, that build's new file is absent, or its deleted one is back. A kill makes that last until the next command.
5. No repair is exact. If the build meanwhile deletes the absent file by its path, the call fails without a trace, and the repair revives the file.

So a checkout can be atomic, or leave a concurrent build's files intact, but not both, and it cannot know that no build runs. It keeps the
build's files: the next command restores a tracked file, and nothing restores an ignored one. Symlinks from the substitute to the kept entries
would protect writes inside a kept directory, but not `x.o` beside `x.c`. A checkout whose `D` holds no kept file exchanges `D` as usual.

**Two premises of both arguments.** A file's type is part of the changeset. Otherwise each changed entry could first become a symlink through one shared
link, which one call then switches. But a kill would leave symlinks in place of files, and dangling ones for additions and deletions, which `tar`, `find` and an
image build take as they are: that is neither changeset. And a kill can end every process of the job, as that of a container does. A helper process that
completes the work would die with it.

**Possible, but not done.** If `D` holds the working directory and every kept file is outside `D`, a substitute of `D` alone would do; substitutes
exist only for a root. Copying a directory's group, access control list or other attributes needs new operations in the launcher, by
which a host could change who may read a job's files. Without links, a substitute would be a full copy. There is also none for a read-only `DIR`, a
subtree of a `DIR` that is a mount point, a host without the memory, or `--clean` of a damaged
workspace. `update` and `discard` stay in place: they hold the only copy of local edits, so their substitute would have to be synced.

**Cost.** Such a checkout takes time in proportion to the workspace instead of its changes. Meanwhile the caller's working directory has
another physical path, and a file that is written by path goes to `.piton/saved`. Through a host with 5,000 files, on a
shared 32-core machine at a load average of about 40, the medians of two alternating series of 7 runs were:

| Checkout | In place | With a substitute |
|---|---|---|
| Into an empty working directory | 228 and 321 ms | 447 and 416 ms |

**Test.** `SubstituteRootTest`, `HostedFaultsTest.substituteWithAReadOnlyDirectoryIsRemoved`,
`CheckoutTest.faultAtAnyCallFromInsideLeavesOneChangesetAtThePath` and
`HostedFaultsTest.callerOfAnInterruptedCheckoutReturnsToItsPath`. `faultAtAnyCallInPlaceNeverMixesChangesets` now rejects links, so that it
still covers the in-place protocol. Both cases of `CheckoutTest` also check the caller's own directory.
`known-bugs/known_clients/interrupted_in_place_checkout_lacks_files.py` shows a parent that is not writable and a kept file, and is expected to fail.
