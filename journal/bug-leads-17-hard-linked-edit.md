# leads-17. `--clean --in-place` saves an edit that has a hard link

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** The edit moved to `.piton/saved` with a false warning.

**Cause.** An edit to discard was identified by its change time, which the removal of its other link sets.

**Fix.** It is identified by inode, size, mode and modification time, as in an exchange. That also removed a second scan of the spare, which had worked around the same cause.

**Cost.** None.

**Test.** `LocalDataTest.cleanCheckoutDiscardsAnEditWithAHardLink`.
