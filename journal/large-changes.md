# Large changes on a small host

A change may be 64 MiB of JSON, and a host has a 256 MiB heap, a quarter of it for objects.

| Option | Peak for one 63 MiB text file, by arithmetic |
|---|---|
| Bind the JSON to records | 128 MiB of characters, then the string and the bytes: more than the heap |
| Stream the tokens, keep contents in the change | 64 MiB, and as much again to encode it for each tier above |
| Stream the strings too, and upload contents past the first 1 MiB as blobs while parsing | 64 MiB in 128 KiB segments on the host; one chunk on the other tiers |

The last one is built. A blob's id is needed before its upload, so one file is still held whole; a change of many files holds one
4 MiB batch. The store's idempotency fingerprint hashes contents by blob id, so a retry matches whichever way they travelled. An
invalid change may leave unreferenced blobs, like any abandoned upload.

A body reserves three times its length from a budget of a quarter of the heap, and one that exceeds the budget runs alone. Bodies of up to
16 KiB skip the budget, so that a large change does not delay small lands. `LargeContentTest` lands three changes of about 63 MiB at once,
and one of 500,000 files, through a default host.
