# W35. A land from a root that a checkout moved deletes files from main

Found by an independent tester of the workspace fixes (a model). A checkout was killed while it removed the former root, and a shell that was still
there ran `piton land`. With the fix of W14, no kill was needed: a process that entered the substitute deleted all 5,200 files.

## Cause

A former root keeps its state and index while its files are removed, so it opened as a workspace with deletions.

## Fix

No command opens `.piton/displaced` or a child of a staging container as a workspace.

## Cost

Such a process must change to the workspace by its path again, which the launcher does for it since [W36](bug-w36-commands-beside-inside-checkout.md).

## Test

`DisplacedRootTest`.
