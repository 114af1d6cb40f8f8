# git_remote-6. A blobless checkout waits for its own memory

**Found by.** Independent testers of the Git remote and of the leads (models). Also covers leads-15.

**How it showed.** An idle host refused the checkout of 110,000 files with a 429 after 8 s. A push of 40 one-line commits in a directory of 30,000 files was too large.

**Cause.** The plan needed memory of the pool that the request's own parsed wants held. A push kept the parsed trees of every commit.

**Fix.** A result that cannot fit beside its own request is too large, so a cache relays that fetch. A push keeps only the trees of the last commit.

**Cost.** Such a fetch runs on the upstream. Not measured.

**Test.** `HeldMemoryTest.resultThatCannotFitBesideItsOwnRequestIsTooLarge` and `PushTest.chargeOfPushInWideDirectoryDoesNotGrowWithItsTrees`.
