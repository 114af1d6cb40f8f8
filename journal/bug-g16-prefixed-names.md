# G16. The mirror keeps a deleted file whose name starts with `%git%`

Found by an independent tester of the leads about nodes (a model). An imported file `%git%x` was deleted by a land, and stayed in the mirror.

## Cause

An export adds a second prefix to such a name, and deleted only that spelling. The imported commit has the name unchanged.

## Fix

A write or deletion also removes the unchanged spelling. That can be the substitute of another path, as `%git%.GIT` is of `.GIT`, so `CommitWriter`
then writes every file that may share a spelling again.

## Failed and rejected attempts

The first version wrote those files one by one, and the deletions of one removed another. The property test and `ExportRejectedNamesTest` both found
that. All deletions now come first.

## Cost

Trees are read for such names only.

## Test

`MirrorParentTest.keepsExactlyOneCopyOfEachFileWhoseNameIsASubstitute` (seeded).
