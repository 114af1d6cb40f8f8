# M6. An edit goes to the file that reuses its path

**Found by:** An independent tester of merges and history (a model).

**Symptom:** Main renamed `current` to `v1`, and `next` to `current`. An edit of the old `current` went to the new one.

**Cause:** Only paths that main lacked were traced, a target that existed in the base was discarded, and only a deletion could be
the source of a rename.

**Fix:** `RenameFinder` traces every file of the change, and a surviving rename outranks the path. `RecordedRenames` counts a path
that is written with another `copy_from` as vacated, on both sides. `FilePlanner` works on files and not on paths, and makes two
files at one path a conflict. Files can now move in a chain, so `UpdatePlan` keeps every local file of a chain whose end is
blocked.

**Rejected:** Tracing only files whose value differs saves a query, but misses a path that is reused with equal content.

**Cost:** A history query for each draft, and the headers of the changesets that touched its files. A rename whose target has the
same value as in the base is not followed, because a workspace's update does not write such a path; if the source has changed,
that is a conflict.

**Tests:** `FileIdentityTest.editsFollowRenamesThatReuseAPath` and `editOfAReplacedFileConflicts`; `RenameChainTest` for a workspace.
