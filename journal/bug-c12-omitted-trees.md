# C12. No cache loads the trees that a feed event left out

**Found by.** An independent tester of the caches (a model).

**How it showed.** After a wide deletion, an outage made directories of the tip unreadable.

**Cause.** A path was warmed only if its blob was missing.

**Fix.** Every touched path is walked. An event with over 1 MiB of trees requests the whole tip, for shards that lie on no touched path.

**Cost.** One local walk after each group of lands.

**Test.** `OutageTest.treesThatTheFeedOmitsAreLoaded`.
