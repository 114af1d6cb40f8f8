# G11. An import stops at a short name that escaping makes long

Found by an independent tester of the connectors (a model). A name of 44 Chinese characters in GBK stopped the import for good.

## Cause

Percent-encoding triples each such byte, and the limit of 255 bytes applies to the result.

## Fix

A name whose first form does not fit is stored in base64url, which holds 189 bytes in place of 84. A form is accepted only if it is the one that the
name would get, so the mapping stays one-to-one. Release 0.3.0 had only this part.

No reversible form holds every name of 255 bytes. So a longer name becomes its hash, and the changeset that adds it has the original in an extension.
`LongNames` reads the first changeset of the path. If a land has moved the name, it scans main once. A hash that no import recorded gets the export's
prefix, since a Git name can have that form too.

## Failed and rejected attempts

A blob with the name as its content would need no search, but nothing would refer to it, so it would be collected as an upload.

## Cost

An export of a hashed name that a land moved or invented reads the headers of main up to the one that has it. One commit can add 1,000 such names.

## Test

`GitNamesTest.everyNameOfAtMost189BytesFits` and `LongNamesTest`, three cases of which failed before the second part.
