# G13. An import does not count the empty directories that it drops

Found by an independent tester of the connectors (a model). `not_carried` was empty although the export's tree ids differed.

## Cause

The diff reported only files.

## Fix

It counts empty directories, and also legacy modes and repeated entries, once for each path.

## Cost

`not_carried` has new keys.

## Test

`ImportVerificationTest.countsEmptyDirectoriesAndMalformedEntries`.
