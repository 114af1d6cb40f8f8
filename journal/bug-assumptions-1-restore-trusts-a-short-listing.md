# assumptions-1, assumptions-5, assumptions-6. A restore takes a short reply for the end of the log

**Found by** an independent tester of the assumptions about S3 (a model).

**How it showed.** One connection closed inside the headers of a listing, and the restore exited 0 with an empty main (assumptions-1). On a server that lists in the order of creation,
it restored the oldest policy (assumptions-5). One cut download, or 3 s of throttling, discarded a whole restore (assumptions-6).

**Cause.** The JDK takes a cut header for a response without a body, and the SDK takes that for a last page. One listing was the only evidence of where the log and the policies end. Nothing repeated a request.

**Fix.**

- `S3Bucket` requires `IsTruncated`, a token on a truncated page and the right prefix, and a length or chunks on a download. It sorts a listing whose page is unsorted, and fails if a later page descends.
- The leader writes `head`, with the last index and policy version, when the log goes idle, when the policy changes, and otherwise every 5 s. A restore must reach the highest of the head,
  a second listing and the newest checkpoint's key. So it also notices that the newest objects were deleted.
- `RetryingBucket` repeats requests for 2 minutes, and resumes downloads and listings. Bytes that fail their checksum are read once more.
- `DirectoryBucket` no longer takes a directory that it cannot examine for a key.

**Rejected.** Refusing an unsorted server, which would make its existing backups unrestorable. A head after every segment, which doubles the uploads.

**Cost.** One small upload in 5 s under load. A wrong address or key now fails a restore after 4 s, not at once. Speed was not measured.

**Test.** `S3BucketTest`. `ArchiveFaultTest.faultOfAnyRequestGivesTheRightRestoreOrAnError` fails, cuts or empties each request of a restore in turn, and `faultsDuringTheBackupLeaveItRestorable` the first 16 of a new leader.
