# M7. An edit of a deleted file goes to a file that has another recorded source

**Found by:** An independent tester of merges and history (a model).

**Symptom:** An edit of the deleted `billing/prod/config` landed in `search/prod/config`, which main had renamed from a third
file.

**Cause:** Records were read only for the draft's own files, so every other added file was a candidate for detection.

**Fix:** `RenameFinder` traces each added file backward through its copy sources. One that derives from another file of the base
is no candidate. The draft's own copies are treated alike.

**Rejected:** An exemption for equal content would still misdirect an edit between identical files. A crossed record counts as no
record instead.

**Cost:** Detection also reads the changesets that touched the added files.

**Tests:** `FileIdentityTest.fileWithAnotherRecordedSourceIsNotARenameTarget` and `copyOfAnotherFileInTheDraftIsNotARenameTarget`.
