# write_limits-1. Drafts in a wide directory end every store

Also covers write_limits-5, and the part of R23 that overflows of `GitTreeEditor` caused.

**Found by.** An independent tester of the stores' limits (a model).

**How it showed.** 300 one-line drafts in a directory of 450,000 files made every store exit, and again after a restart.
Five lands a second in a directory of 300,000 files stopped every Git fetch.

**Cause.** The derivation of a Git tree id parsed the whole directory, at about 600 bytes an entry, on each of up to 8 threads and for each changeset.
`GitTreeEditor` checked its limit only between changesets, and the pending steps of a backlog held the paths of 512 changesets of any length.

**Fix.**

- `TreeDerivation` walks with a cursor, and skips the shards that its base has.
- `ShardedTreeHasher` merges formatted shards, which a cache of 1/16 of the heap keeps. It holds one position for each shard, under a budget of 1/32 of the heap for all threads.
- `GitTreeEditor` counts bytes during an edit, and leaves a changeset that does not fit to `TreeDerivation`.
- A parsed tree's estimated size includes its names.

The ids and records are unchanged, so a store in a restart loop needs only the new program. One that 0.7.0 had ended with the script's drafts kept running after the upgrade.

**Rejected.** Hashing the shards in their own order is wrong: Git sorts a directory as if a slash followed its name, and escaped names anywhere.
A budget alone would still fail on a directory that exceeds the heap.

**Cost.** A directory whose Git tree exceeds the cache is read up to twice for each changeset. Each changeset still costs one SHA-1 over its directories. Speed was not measured, beyond the scripts.

**Test.** `BackgroundMemoryTest.derivesAndSealsDirectoryThatExceedsTheHeapWhenParsed`, which 0.7.0 fails, and `WideGitTreeTest`, which compares the ids with a sort of all entries.
