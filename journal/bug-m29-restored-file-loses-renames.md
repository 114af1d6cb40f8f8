# M29. Renames of a file that a revert restored are ignored

**Found by:** Its developer (a model), while writing the property test of stacks.

**Symptom:** Main deleted or replaced a file, reverted that, and renamed the file. An older draft's edit did not follow the
rename.

**Cause:** A trace ended at a file's first deletion.

**Fix:** `RenameTrace` resumes when the path gets the file's last value again. A file that had replaced it continues at its copy.

**Rejected:** Resuming at any new file of that path would follow an unrelated file.

**Cost:** The trace also reads the later changesets of a deleted path.

**Tests:** `FileIdentityTest.followsAFileThatARevertRestored`. `StackRebasePropertyTest` compares every draft of 2,000 random
stacks with a model. It found three more faults in the first version of the fixes for M2 and M3, all where the sides put two files
at one path: a lower draft lacked a file of main that the top kept elsewhere; the deletion of a renamed file gave no conflict; and
a file that main had moved into a moved directory looked deleted to later drafts.
