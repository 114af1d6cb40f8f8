# checkouts-13. A probe deletes a tracked file

**Found by.** An independent tester of checkouts (a model).

**How it showed.** A checkout in place deleted a tracked `.piton-staging-probe`, and exited 0.

**Cause.** The test for a read-only mount unlinks that name in each directory.

**Fix.** That probe, and the two temporary directories of a publication, have random names.

**Rejected.** Rejecting the name in writes would not protect the changesets that have it.

**Cost.** None.

**Test.** `LocalDataTest.checkoutKeepsTrackedFilesWithTemporaryNames`.
