# S1. A leader replicates a truncated entry in place of a committed one

**Found by** an independent tester of the stores (a model).

**How it showed.** A partitioned leader appended eight entries that never committed, rejoined, and later led again. A follower that
was behind then received one of the eight in place of a committed land. It lost that land, skipped every later one, and forked main
when it led. `verify`, `cluster status` and `backup` accepted it. Releases 0.1.0 and 0.2.0 both have the bug.

**Cause.** `SegmentedLog` caches its last eight entries by `index % 8`, and the cached objects were SOFAJRaft's own. The library keeps
the `LogId` of the last appended entry, and a truncation overwrites that object with the position of the last kept entry. After a
truncation of 8n entries, the slot of the last kept entry held a truncated entry under the kept entry's position.

**Fix.** `RaftEntry` is immutable: it copies the entry and its id on the way in and on the way out. A truncation also clears the
truncated slots. Removing the cache was rejected, since every heartbeat would read the disk.

**Cost.** Three small objects for each entry that is appended or read. No format changes.

**Test.** `RaftLogStorageTest`, a property test of truncation, reuse of an index and compaction, which modifies ids as the library does
and compares the data.

## Detecting a store that has diverged

The fix repairs nothing, and skipping a land cannot become an error, since it is also the regular result after a rejected batch. So each
probe response carries the applied index, the tip and the count of collections, and `DivergenceDetector` compares them with the local
`StateHistory`. A store serves only while no voter differs, or a majority is known to agree with it. It is never discarded by itself: the
majority can have copied the wrong state. With one of three voters down and the other two different, both stop serving, which is better
than a guess. `DivergenceTest` shows it. The history takes up to about 3 MB of heap.

A lost upload, draft or abandonment leaves the tip equal, so `piton verify` compares a digest of those too (`StateDigestsTest`).
