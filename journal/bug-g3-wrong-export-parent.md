# G3. An export onto the wrong parent builds a wrong mirror

Found by an independent tester of the known issues of the clients (a model). `export --after REV --parent COMMIT` with the commit of another changeset
exited 0, and so did Git. Every later commit had wrong files.

## Cause

The cluster knows only imported commits, and the exporter does not read the Git repository. The design assumed that a stream cannot assert anything
about its parent.

## Fix

An export is deterministic, so the stream builds the commit of `REV` again on `COMMIT^`, in each form that an export may have given it. It adds a note
to each candidate, whose path is the commit's id, and renames the path `COMMIT`. If that is no candidate, Git stops before it updates a ref. `--after
0` with a parent is rejected.

This verifies one commit. It does not find a mirror that went wrong earlier, and the exporter does not compare whole trees: that needs the Git id of
every blob, which an incremental export cannot compute in time proportional to its changesets.

## Failed and rejected attempts

An option that names the Git repository would leave the documented pipeline unchecked.

## Cost

Each incremental export sends the files of one more changeset twice, and leaves up to four unreachable commits for `git gc`. A shallow mirror needs a
depth of 2.

## Test

`MirrorParentTest.gitRejectsEveryParentExceptTheCommitOfTheRevision`.
