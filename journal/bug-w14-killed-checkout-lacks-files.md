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

**Not fixed.** A working directory is an inode, and one system call replaces one of its entries. So a process that reads by relative paths
can always see an incomplete state, and so can every reader if `DIR` is a mount point, its parent is not writable, or the file system cannot
exchange or link. A substitute is also not built for `update`, `discard`, files that `--keep-ignored` keeps, or directories with other
access settings: it would lack local data or have other rights, and a kill would make that permanent.

**Cost.** Such a checkout takes time in proportion to the workspace instead of its changes. Meanwhile the caller's working directory has
another physical path.

**Test.** `CheckoutTest.faultAtAnyCallFromInsideLeavesOneChangesetAtThePath` and
`HostedFaultsTest.callerOfAnInterruptedCheckoutReturnsToItsPath`. `faultAtAnyCallInPlaceNeverMixesChangesets` now rejects links, so that it
still covers the in-place protocol.
