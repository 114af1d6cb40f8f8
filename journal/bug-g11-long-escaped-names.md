# G11. An import stops at a short name that escaping makes long

Found by an independent tester of the connectors (a model). A name of 44 Chinese characters in GBK stopped the import for good.

## Cause

Percent-encoding triples each such byte, and the limit of 255 bytes applies to the result.

## Fix

A name whose first form does not fit is stored in base64url, which holds 189 bytes in place of 84. A form is accepted only if it is the one that the
name would get, so the mapping stays one-to-one.

This is a partial fix. No reversible form holds every name of 255 bytes. The rest needs a hash as the name and the original in a changeset, which
every later export must find; that has not been attempted.

## Cost

None.

## Test

`GitNamesTest.everyNameOfAtMost189BytesFits`.
