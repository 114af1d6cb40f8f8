# D33. A `commit --resolved` that fails has listed a part of the resolution

**Found by** an independent tester of the clients (a model).

**How it showed.** The resolution moved a function to a new file. Without `-m` the command exited 1, and a queue landed the rebase without
that file. With a misspelled path it exited 0 without the edit.

**Cause.** The rebase was listed before the message, paths and names of the remaining changes were checked.

**Fix.** `finishRebase` checks them first, for `land` too. If the command fails later, as on a lost connection or a conflict of the land, a
warning names the listed draft.

**Cost.** None.

**Tests.** `RepeatedDraftTest.resolvedCommitIsValidatedBeforeItsRebaseIsListed`.
