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

## The regression of 0.4.0

`commit` then refused paths, because each commit had to cover the whole workspace and supersede the previous one. Its draft also stayed open
when the workspace moved and committed the same edits again (D39).

Now a commit has the parent and the files that it would have after the move. The state records the top draft and the stack's paths, each commit
compares the selected files with that draft, also for renames, and the move ends there. So no edit is in two drafts.

Adding the selected paths to one shared draft was rejected: once a queue has landed that draft, or its author has abandoned it, nothing can replace it.

**Cost.** One synced write for each such commit.

A tester of this change (a model) found three defects, which are fixed. A draft that 0.4.0 had committed in this state was not part of the stack; it
is now found by its key, if the subject and the author are the same. A second rename of a file lost its source. And the `land` that completed the move did not
warn that the stack has not landed.

**Tests.** `UnmovedLandTest`, whose seeded `commitsEqualThoseOfAWorkspaceThatMoved` mixes selections, undone edits, lost responses and
three ways to move. `PendingLandTest.commitWorksWhileTheUpdateAfterALandFails` now expects a stack where it expected a superseded draft.
