# G2. The mirror omits lands that precede the last import

Found by an independent tester of the connectors (a model). After an import, a land and another import, the step that updates the mirror exited 0, and
Git lacked the land.

## Cause

Those lands were written into the commit of the next changeset, and there was none.

## Fix

They get a commit of their own, with the description and the trailer of the imported changeset. It is written even if changesets follow, so that
commit ids do not depend on when the step ran.

## Cost

One more commit in such a mirror. Exporting the same range again gives other ids than 0.2.0 did; a mirror that 0.2.0 wrote continues.

## Test

`MirrorParentTest`: `carriesEarlierLandsWithoutALaterChangeset` and `continuesACommitThatHasBothEarlierLandsAndItsOwnFiles`.
