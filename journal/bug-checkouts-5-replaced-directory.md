# checkouts-5, checkouts-10. A summarized plan misses a symlink, or takes an error for absence

**Found by.** An independent tester of checkouts (a model).

**How it showed.** `--clean` of a large workspace kept a symlink that had replaced a directory (checkouts-5). One failed `statx` made it exit 0 with a file that main had deleted (checkouts-10).

**Cause.** A parent's comparison checks only the names of its subdirectories. The status of a file in an unlisted directory was read by an operation that tolerates every error.

**Fix.** A directory that cannot be compared has its own outcome, which lists its parent. That includes one too large to compare. The scan tolerates only ENOENT, ENOTDIR and ELOOP. The other callers keep the tolerant operation, since each falls back to a checked call or to hashing.

**Cost.** One listing for the parent of each absent directory; not measured.

**Test.** `LargeReuseTest.cleanCheckoutRemovesASymlinkThatReplacedADirectory` and `failedStatusIsNoAbsence`, and `ReusePropertyTest`.
