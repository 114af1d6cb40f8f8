# N9. One subject's upload starves other subjects' lands

**Found by.** An independent tester of the limits (a model).

**How it showed.** During a slow upload, a chunked land of 20 KB got 429s, and so did the lands behind it.

**Cause.** A body of unknown length reserved the whole `request` budget, of which the upload held 4 MiB.

**Fix.** A chunked body reserves for 256 KiB and grows as it arrives. Uploads have their own budget.

**Cost.** A chunked body that outgrows a full budget gets a 429 without a wait.

**Test.** `StoreMemoryTest.chunkedLandDoesNotWaitForUpload`.
