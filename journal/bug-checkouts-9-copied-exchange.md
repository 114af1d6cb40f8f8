# checkouts-9. A copy of a killed checkout takes the exchange for done

**Found by.** An independent tester of checkouts (a model).

**How it showed.** After a kill just before an exchange and `cp -a`, the copy had the new base and the old files, and a land reverted main.

**Cause.** Any other inode at the staged path counted as the result of the exchange.

**Fix.** If the inode differs, the staged files decide: the exchange is not done if they have the new side of every change. A copy of a staged root is recognized by its record.

**Rejected.** Recording both inodes changes the format, and a copy matches neither.

**Cost.** The recovery of such a copy hashes the changed files.

**Test.** `LocalDataTest.copyOfAKilledCheckoutHasNoChanges`.
