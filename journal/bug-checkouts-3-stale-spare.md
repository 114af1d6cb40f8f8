# checkouts-3, checkouts-7. A spare keeps stale files

**Found by.** An independent tester of checkouts (a model).

**How it showed.** After a kill, the directory had a file that main had deleted earlier, and the next land restored it (checkouts-3). After a job emptied a directory, the checkout silently worked in place (checkouts-7).

**Cause.** The scan of the spare followed the kept files, so it never entered a directory that kept none. It also never removed a submodule of an unlisted directory. Any failure with the spare ended the atomic protocol.

**Fix.** The scan follows the old index, and removes every entry that is not kept. If an earlier spare fails, the checkout plans again without it.

**Rejected.** Listing the parent of every dirty directory hides this cause, but reads a status for each sibling.

**Cost.** A failed spare repeats the staging of the changed files; not measured.

**Test.** `LargeReuseTest.spareLosesTheFilesOfADirectoryThatKeepsNone`, and the kills of `ReusePropertyTest`.
