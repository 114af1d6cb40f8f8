# drafts-11. A second revert replaces the amended one

**Found by.** An independent tester of drafts (a model).

**How it showed.** `piton revert` printed the amended draft's predecessor, or superseded the amendment by a plain revert.

**Cause.** The command took any open draft of its earlier change for its own rerun.

**Fix.** It exits 1 and names an amended revert. One that was moved to another target counts as another change.

**Rejected.** Printing the amended draft, which is not the revert that the command asks for.

**Cost.** None.

**Test.** `RefsTest`.
