# Q6. A followed log lists other files

**Found by.** An independent tester of queries (a model).

**How it showed.** After `tool` was renamed to `tool/main.py`, its log also listed `tool/util.py`.

**Cause.** The rename's source selected everything under that path.

**Fix.** The step of a rename selects exactly its two paths.

**Cost.** None.

**Test.** `LogOptionsTest.followedRenameIntoItsOwnNameListsNoOtherFile`.
