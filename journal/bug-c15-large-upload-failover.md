# C15. A land with a file above 1 MiB does not fail over

**Found by** an independent tester of the connectors (a model).

**Symptom.** The land exited 4 although the second host was healthy.

**Cause.** An upload took a stream, which can be sent once.

**Fix.** `BlobUploads` reopens the content and repeats, for 12 s in a client and 1.5 s on a node. A node that rejected the upload ranks
last. A raw `PUT /v1/blobs` is still relayed once, since no cache holds its body.

**Cost.** A failed upload is reported later.

**Test.** `FailoverTest.landWithALargeFileFailsOver`.
