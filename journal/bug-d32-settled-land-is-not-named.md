# D32. A land says "nothing landed" after it completed a pending land

**Found by** an independent tester of the clients (a model).

**How it showed.** `land -m B` sent the pending request of `land -m A`, which landed. B conflicted, and no output named A's changeset.

**Cause.** The notice was part of B's warning, which only a success prints.

**Fix.** It is printed at once, before the record is dropped.

A `revert` or `rebase` had the same omission: if its update failed in a system call, or under `--merge`, the error did not name the draft
that it had listed.

**Cost.** None.

**Tests.** `PendingLandTest.otherCommandReportsThePendingLandBeforeItsOwnFailure` and
`RepeatedDraftTest.revertWhoseUpdateFailsNamesItsDraft`.
