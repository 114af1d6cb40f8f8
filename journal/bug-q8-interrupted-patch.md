# Q8. An interrupted patch exits 1, and does not fail over

**Found by.** An independent tester of queries (a model).

**How it showed.** When its node was killed, or its reader paused, `piton diff` exited 1 with a truncated patch.

**Cause.** A failed read escaped as the same `IOException` as a failed write.

**Fix.** `PatchDownload` requests the patch again, checks that it starts with the bytes already written, and continues. Otherwise, and after two attempts without progress, the error is UNAVAILABLE.

**Rejected.** Pinning the revisions would not cover nodes of two releases that write a patch differently.

**Cost.** The node computes the patch again.

**Test.** `PatchDownloadTest`.
