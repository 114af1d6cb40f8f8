# mounts-13. A host's pause of 17 s fails reads

**Found by.** An independent tester of mounts (a model).

**How it showed.** The reads that were fetching at the pause got `EIO`, although 25 s is promised.

**Cause.** The deadline of a miss ran during the pause.

**Fix.** The thread that watches the caller notices a gap of over 1 s, which then extends the deadline, by at most 25 s in all.

**Cost.** None.

**Test.** `MissDeadlineTest`.
