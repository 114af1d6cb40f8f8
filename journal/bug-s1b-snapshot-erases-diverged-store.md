# S1b. A snapshot erases the lands of a store that has diverged

**Found by** an independent tester of the fixes (a model).

**How it showed.** A diverged store with the only copy of a land was down for longer than the leader's log, and then loaded the leader's
snapshot.

**Cause.** Nothing compared a snapshot with the state that it replaced.

**Fix.** A download is published only if its main includes the local tip. Storing the result of the comparison of states was rejected: it
would miss a store that was never compared.

**Cost.** Such a store stays `RECOVERING`, and repeats the check, until an operator acts. A draft or an upload that only it has is the subject of S1c.

**Test.** `StateComparisonTest.rejectsCopyThatLacksAnAcknowledgedWrite`.
