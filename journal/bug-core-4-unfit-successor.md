# core-4. A leader that stops hands over to a full store

**Found by.** An independent tester of the core (a model).

**How it showed.** With one follower below its disk reserve, a rolling restart failed 3 to 6 lands with a 429, although the other follower was healthy.

**Cause.** A transfer without a name took the first voter that had every entry.

**Fix.** It waits up to 1 s for a voter that reports itself fit, if there is one, and only then takes any.

**Cost.** If the only fit voter is behind, such a handover starts up to 1 s later. Lands continue meanwhile.

**Test.** `LeaderPlacementClusterTest.transferWithoutANamePrefersTheVoterThatIsFit`.
