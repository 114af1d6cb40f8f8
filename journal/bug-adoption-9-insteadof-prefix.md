# adoption-9. The GitHub recipe serves the monorepo for another repository

**Found by.** An independent tester who followed the guides (a model).

**How it showed.** A clone of `monorepo-tools` got the monorepo's files.

**Cause.** `insteadOf` replaces a prefix, and the rest of the name became a part of the hint's last path.

**Fix.** A hint may end with `@main`, as the recipe's now does. Any text after that makes the URL invalid.

**Rejected.** Refusing a hint of an absent path: a draft may add it, and `libs/core-tools` may exist.

**Cost.** Existing jobs must add the suffix.

**Test.** `ImportedHistoryTest`.
