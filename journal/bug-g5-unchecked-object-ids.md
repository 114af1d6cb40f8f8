# G5. `Blobs` does not compare received ids with requested ones

Found by an independent tester of the connectors (a model). Behind a proxy that swapped two objects of a response, an export exited 0 with the
contents of two files exchanged.

## Cause

Each object was verified against the id in its own frame. `ObjectSource.readObjects`, `Blobs.copyRange` and `BoundedFetch` then identified it by its
position. A response that ended early gave a truncated file.

## Fix

All three use `Walker.fetchInOrder`, which rejects another id and an early end.

## Cost

One comparison for each object. Not measured.

## Test

`TransferFaultsTest`: `readOfObjectsRejectsAResponseWithOtherIds` and `exportReadsAChunkAgainThatAResponseLacked`.
