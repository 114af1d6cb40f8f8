# storage-1. Deep paths end every store when it seals

**Found by.** An independent tester of storage (a model).

**How it showed.** After 24 drafts of 15 files at a depth of 2,000, every store exited with an `OutOfMemoryError` when it sealed, and again after each restart.

**Cause.** `RangeWriter` bounded its items by their count, and held the whole path of each tree. Three other parts of sealing and repair had no bound:
`ObjectDiff` held both versions of a directory and a path for each pending subdirectory, `SealedRepair` every missing blob, and `RootWalk` 24 bytes for each object of a root.

**Fix.**

- `PackItemBuffer` counts items and paths in bytes, for the writer and the repair. It sorts a path of over 256 characters by its start and a hash.
- `ObjectDiff` merges two `DirectoryCursor`s, and keeps the trees of 16 ancestors at most.
- `DigestFilter` becomes a Bloom filter at 1/16 of the heap. A false positive only keeps an object loose, as before.

Nothing stored changes, so a store in a restart loop needs only the new program. One of 512 MiB that 0.7.0 had ended in a compaction completed it after the upgrade.

**Rejected.** Counting whole paths alone would write a set of packs for every three such drafts, and each read searches the sets.

**Cost.** A range of many distinct paths is split into sets sooner, at a fifth of the heap with its paths. Speed was not measured.

**Test.** `BackgroundMemoryTest.sealsDraftsAndLandsOfDeepPaths`, in which a store of 0.7.0 exits, and `PackItemBufferTest`.
