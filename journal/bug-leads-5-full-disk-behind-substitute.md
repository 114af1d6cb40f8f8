# leads-5. A full disk leaves a part of the new files

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** The disk filled while the original root was changed behind its substitute. The checkout exited 1 with 91 of 440 new files.

**Cause.** A `finally` exchanged the half-changed original back.

**Fix.** A failure leaves the complete substitute at the path, as a kill does.

**Cost.** After such a failure the directory has a new inode.

**Test.** `LargeReuseTest.diskThatFillsBehindTheSubstituteLeavesTheNewChangeset`.
