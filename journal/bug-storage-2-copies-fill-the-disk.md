# storage-2. Drafts or branches on evicted revisions fill every disk

**Found by** an independent tester of the stores' data (a model).

**How it showed.** 14 one-line drafts, each on another evicted revision of 48 MiB, took three disks of 640 MiB to ENOSPC. Branches did the same, and so did drafts that only delete.

**Cause.** Eviction copied their whole roots back from the bucket without looking at the free space, and nothing ever deleted those copies.

**Fix.** Each pass has a budget from `SealingSpace`, and spends it on main's tip, the branches, the drafts' own changes and their roots, in that order. What does not fit or cannot be read stays in the bucket, and the eviction continues.
`LooseCopies` records each copy that main does not need. The next eviction deletes those that nothing uses, and a critically low disk deletes all of them. A copy is deleted only after its pack has returned the object.
The land of a draft now stores evicted content again for open drafts too.

**Rejected.** Trusting the index's 8-byte prefix before a deletion: after a repair or damage in the bucket, the copy can be the only one.

**Cost.** On a low disk, a branch or a draft may need the bucket. Deleting a copy reads it from the bucket once. Copies that 0.7.0 made have no record, and stay. In the tester's script the disks kept 332 MiB free.

**Test.** `LowDiskTest.copiesForDraftsStayWithinTheFreeSpace` and `copyThatMainHasTakenIsKept`.
