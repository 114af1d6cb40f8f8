# clients-6. A commit that a push has landed gets an open draft

**Found by.** An independent tester of the clients (a model).

**How it showed.** A later push for review listed it as a new change, which a queue landed after its revert.

**Cause.** A direct land records a key only for the pushed tip.

**Fix.** The push looks for the lowest commit without a draft in the target's history, where the conflict rule leaves one candidate, and refuses if it is there.

**Rejected.** A key for each landed commit, which needs a new entry type and misses earlier lands.

**Cost.** One query of the history for each push for review. Not measured.

**Test.** `PushTest`.
