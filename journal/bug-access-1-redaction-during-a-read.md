# access-1, access-7. A read in progress, and a mount without its helper, deliver a redacted blob

**Found by.** An independent tester of access (a model), after a review of the code by another.

**How it showed.** A slowly read archive had the secret 5 s after the host returned 410 for it (access-1). After a kill of the mount helper, a later redaction left the file in the page cache (access-7).

**Cause.** A fetch took one copy of the redactions at its start. Pages were dropped only by the loop that sent heartbeats to the helper.

**Fix.** `PolicyHolder.guardSink` reads the current policy for each object or batch of frames, on caches and stores. Each FUSE connection has its own loop, which lasts as long as the connection and compares policy versions.

**Rejected.** Aborting every response at a redaction would fail requests that do not need the blob.

**Cost.** One volatile read for each object or batch; not measured. Bytes that a response has already buffered, a few MiB, are still sent.

**Test.** `PolicyTest`, `RunningDownloadTest`, `MountFaultsTest`.
