# Q13. A blame is a 413 because of an earlier file at its path

**Found by:** An independent tester (a model), by reading. It was then shown in a unit test, not on a cluster.

**Symptom:** The blame of a small file was once a 413, after the blame of a deleted file at the same path had run out of time.

**Cause:** The checkpoints of an interrupted derivation are kept by path, and the next derivation of that path completes them first. Their error became its own.

**Fix:** After a permanent error, a derivation that began from checkpoints starts again without them.

**Cost:** A blame that does exceed the heap may walk its history twice.

**Test:** `BlameServiceTest.checkpointOfAnEarlierFileAtThePathDoesNotFailABlame`.
