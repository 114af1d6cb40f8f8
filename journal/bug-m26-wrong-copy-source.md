# M26. A rebase loses a copy's source, or records a wrong one

**Found by:** An independent tester who followed the leads of a diagnosis (a model).

**Symptom:** Main renamed the source of a copy. The rebased draft had no `copy_from`, or named an unrelated file at the old path.

**Cause:** Copy sources were carried over by path.

**Fix:** `TreeMerge` locates copy sources with the files of the change.

**Cost:** A source that main removed without a record costs a comparison of the trees.

**Tests:** `FileIdentityTest.copySourceFollowsARename`.
