# D21. A workspace stays blocked if the update after its land always fails

Found by an independent tester of the leads about clients (a model). Main had added over a million files. Each `land` said "run piton land again", and
`commit` failed.

## Cause

The record was dropped only by a successful update.

## Fix

After a 413 of the update, `commit` works as in [D27](bug-d27-local-error-blocks-landed-workspace.md), and `checkout --clean` then replaces the
workspace. After a 404, the record is dropped, and the warning says that the workspace stays at its base.

## Failed and rejected attempts

Dropping the record alone passed the script, but a rerun then said "nothing landed". The state now remembers the command, so that its conflict is searched on main as for D14.
Dropping it after a 413 left the landed edits as local changes, which the next commit repeated.

## Cost

None.

## Test

`PendingLandTest.landIsSettledEvenIfTheWorkspaceCannotMoveToIt` and `commitAfterAnUpdateThatIsTooLargeOmitsTheLandedEdit`.

**Still open.** Since the record stays after a 413, so that no commit repeats the landed edits, `commit` accepts no paths in that state (D27). The script commits one path. It
passed on 0.3.0, and fails at f51333ce. The change stays, because the repeated edits could put wrong content on main.
