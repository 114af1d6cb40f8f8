# recorded-7. A mount whose base has a redacted file cannot update

**Found by.** An independent tester of recorded histories (a model).

**How it showed.** `update` failed with an input/output error.

**Cause.** The plan hashed each outgoing file. That is also renamed before it is verified, and overlayfs copies the content for that.

**Fix.** A file with its mount stamp needs no hash. If the rename fails with `EIO` and the file still has its verified status, it is removed in place.

**Rejected.** The first attempt handled only the rename, and its test still failed. Removing every unchanged file in place would give up the order that protects a concurrent write.

**Cost.** None.

**Test.** `MountFaultsTest`.
