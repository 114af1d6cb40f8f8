# G9. An export changes the ids of plain commits

Found by an independent tester of the connectors (a model). Commits with the zone -0000, a name that ends with U+3000, or a header `encoding UTF-8`
got other ids.

## Cause

The import normalized both identities, and ignored other headers.

## Fix

A header that Git accepts is kept verbatim, in the extensions `git.author`, `git.committer` and `git.encoding`.

One variant has no fix: `git fast-import` has no syntax for another header, such as `change-id`. Such commits, and those with a malformed identity,
are now counted as not carried.

## Cost

A few bytes in such changesets.

## Test

`CommitHeadersTest`: `exportsUnusualValidHeadersUnchanged` and `countsHeadersThatAnExportCannotWrite`.
