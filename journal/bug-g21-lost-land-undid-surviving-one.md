# G21. The import after a restore keeps a file that a lost land deleted

Found by an independent tester of the operator's tools (a model). While main followed Git, a land added a file, a backup was taken, and a land deleted
the file. After the restore, the import of the mirror exited 0 with that file on main, and the next export wrote it to Git.

## Cause

The two lands cancel, so no commit of the mirror has a difference there, and the comparison with Git skips landed paths.

## Fix

The first commit with a trailer has exactly the files of the lost main. It now counts as touching every landed path, so the import stops before it
with a conflict that names the path and the land.

## Failed and rejected attempts

Applying the deletion would overwrite a land in the two cases under Cost, which an import cannot tell from this one.

## Cost

A cluster that has lands of its own and follows a branch stops too when another cluster begins to mirror to that branch. So does an import that
follows new lands, if the restore lost every mirror commit.

## Test

`ImportAfterRestoreTest.stopsAtALandThatALostLandUndidBeforeTheMirrorBegan`, which failed before the fix, and
`acceptsALostCommitThatCarriesSurvivingLands`.
