# G14. A resumed import from a shallow clone does not name the cause

Found by an independent tester of the connectors (a model). It called the history "older, rewritten or unrelated".

## Cause

The boundary of a shallow clone was recorded as a root commit.

## Fix

The error names the boundary and `git fetch --unshallow`, or the graft that ends the history. The import still fails, since commits are absent.

## Cost

None.

## Test

`ImportVerificationTest.resumesFromAShallowCloneOnlyIfItHasTheLastImportedCommit`.
