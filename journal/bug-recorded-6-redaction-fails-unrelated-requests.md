# recorded-5, recorded-6, access-18, access-24. A redaction fails requests that do not need the blob

**Found by.** Independent testers of recorded histories and of access (models).

**How it showed.** A host that was cut off could not grep (recorded-5). Rebases and amendments failed beside a deleted, redacted file (recorded-6, access-24), and so did a squash that removed it (access-24) and a blobless clone of a hint URL (access-18).

**Cause.** The check of a search read the tip. Rename detection read every deleted file, in batches that failed whole. A squash checked each draft, and a hint volunteered every blob.

**Fix.** A search without an index checks only its own trees. A redacted file pairs only by its id, and a failed batch is read blob by blob. A squash checks its net change, and a hint omits redacted blobs for a client with a filter.

**Rejected.** Passing the policy to the detector: clients do not have it.

**Cost.** Not measured.

**Test.** `PolicyTest`; recorded-5 and access-18 were checked with their scripts.
