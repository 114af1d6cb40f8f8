# G15. An import accepts the mirror's own commits

Found by an independent tester of the leads about nodes (a model). A mirror was rebased onto a stray push, and imported. That applied a land again,
and undid a later deletion.

## Cause

Only the first new commit was checked for a trailer of this cluster.

## Fix

`CommitConverter` checks every commit, and the import stops before the first such one.

## Cost

One request for each commit that has a trailer.

## Test

`MirrorParentTest.importStopsAtAMirrorCommitAfterAnOrdinaryOne`.
