# W37. A checkout cannot remove untracked entries of a read-only directory

**Found by** an independent tester of the workspace fixes (a model). The fix of [W16](bug-w16-read-only-directory.md) was incomplete.

**Symptom.** A checkout exited 1 at an empty untracked directory in a read-only one, and at a read-only working directory that it had to empty.

**Cause.** Those two removals did not make the directory writable. Three more steps had the same mistake. The removal of empty trees and the
move to `.piton/saved` failed at a read-only directory, so after a killed `--clean` checkout with an untracked read-only tree, such as a
module cache, every command failed. And a file written in a read-only directory did not inherit its group or access control list.

**Fix.** All five go through `WriteAccess`.

**Cost.** None unless a call is denied.

**Test.** `HostedFaultsTest.checkoutRemovesUntrackedEntriesOfReadOnlyDirectories` and `fileInheritsTheGroupOfAReadOnlyDirectory`, and
`PublicationTest.crashWhileUntrackedReadOnlyDirectoriesAreRemovedIsRecovered`. That class simulated modes only for renames, and now does for
every change of a directory.
