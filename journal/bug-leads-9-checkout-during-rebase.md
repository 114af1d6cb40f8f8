# leads-9. A checkout hides the conflicts of a rebase

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** After `rebase --merge`, a checkout of the same base with more paths made `status` empty, and `land --resolved` failed.

**Cause.** The exchange of the root dropped `.piton/rebase`.

**Fix.** Without `--clean`, a checkout refuses an unfinished rebase. `update --add` still widens the workspace.

**Cost.** None.

**Test.** `LocalDataTest.checkoutRefusesAnUnfinishedRebase`.
