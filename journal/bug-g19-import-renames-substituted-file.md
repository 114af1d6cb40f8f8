# G19. The import of a mirror after a restore renames a file

Found by an independent tester of the Git fixes (a model). A lost land had edited `%git%x`. The import of the mirror exited 0, deleted that file, and
added `%git%%25git%25x`. A surviving land of such a file stopped the import as a mismatch.

## Cause

An export substitutes some names, and an import took every name as it stood.

## Fix

For a commit with the trailer, `SubstitutedFiles` maps each written path to its original. A deleted or replaced entry is ambiguous, since a file that
came from Git keeps its own spelling until an export writes it. Main and the parent commit together say which file it was.

Such a changeset has the extension `git.substituted`, and counts as a land of its files. `UnverifiedPaths` exempts the other spellings of landed paths
from the comparison with Git.

## Failed and rejected attempts

Mapping every name of a mirror's tree would rename a file that came from Git with a name in the substitute's form.

Choosing by content fails if two such files are equal. The test then found that Git shows no difference where a file moves onto an equal one, so
unchanged spellings are now examined too.

A second tester of the fixes (a model) showed two more inputs. A hashed name hid its prefix, so the import now remembers the long names that it reads.
The lost commits of a full export have no trailer, so the extension `git.follows_export` marks every import that descends from an exported commit.

## Cost

A commit with the trailer is compared with its parent once more. After each commit with a substituted name, the import reads the landed paths again.
The mirror of another cluster is now imported with its original names too.

## Test

`ImportAfterRestoreTest.restoresTheNamesThatTheExportSubstituted` (seeded; 299 seeds passed once) and
`continuesAfterASurvivingLandOfASubstitutedName`. `restoresLongNamesAndThoseOfAFullExport` has the later inputs.
Each failed before its fix.
