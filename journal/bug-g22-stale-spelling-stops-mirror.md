# G22. A stale spelling from 0.2.0 stops the mirror and its import

Found by an independent tester of the operator's tools (a model). Git rejected every export onto a commit of 0.2.0 that had edited an imported `%git%`
name. The import of such a mirror after a restore stopped too.

## Cause

That release left the imported spelling in place (G16). The check of the parent built its commit with the later deletions, and the import took the
stale spelling for main's file.

## Fix

The candidate for a commit of 0.2.0 uses that release's spellings. The import prefers the substitute to the stale spelling, and maps no entry to a
path that main never had.

## Cost

An export reads its parent's file list once more. If a surviving land deleted such a file and a lost one added it again, the import still stops with a
conflict that names the path.

## Test

`ImportAfterRestoreTest.continuesAMirrorWithTheStaleSpellingOfAnEarlierRelease`, which failed before the fix.
