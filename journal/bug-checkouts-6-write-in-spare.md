# checkouts-6, ffiles-1. A checkout deletes what a process wrote into the spare

**Found by.** An independent tester of checkouts (a model).

**How it showed.** A process entered the directory during a checkout, stayed in the spare, and created a file. The next checkout deleted it without `--clean`.

**Cause.** A spare had no record of its own files, so a stale link and a new file looked alike.

**Fix.** A retired spare keeps its index and its stamp. A checkout without `--clean` checks the stamp after it has scanned the spare, and before it removes anything. If a directory has changed and the spare has a name or an inode that its index lacks, it becomes a displaced tree, and those files move to `.piton/saved`. A neighbor's cleanup leaves such a spare for its 7 days.

**Rejected.** The first fix saved every file that differed from the spare's index once a directory had changed. An independent tester of this fix (a model) showed that `chmod -R` then saved landed edits, also into a later workspace at that path (ffiles-1). A new workspace now removes the spare of its name. Replacing the spare's root makes the write fail, but only for a process in the root. Read-only directories cost a call for each, and do not stop root.

**What remains.** A write in place through the spare, to a file that the workspace has since replaced, changes no directory and is lost. An edit of any other file appears in the workspace, which has the same inode.

**Cost.** Without `--clean`, one more status for each directory of the spare; not measured.

**Test.** `LargeReuseTest.fileThatIsWrittenIntoTheSpareIsSaved` and `spareThatLostFilesSavesNothing`.
