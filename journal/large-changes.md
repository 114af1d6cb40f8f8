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

## A 2 GiB file that compresses well

The first read of a 2 GiB + 1 file through a cold host got a 503, in one of three runs, on a machine with a load average near 90. The message
was not kept, so the cause is inferred from the code. Two buffers were bounded by compressed size alone, and this file's 2,049 chunks
take about 2 MB: a cache's fetch window could verify all 2 GiB before it sent a byte, and the server's 64 KiB response buffer could stay
silent for longer than the tier below waits. A window now counts an object as at least an eighth of its uncompressed size, and a response
buffer is sent at the first write after 250 ms.

## The 2 GiB read, reproduced

The fix above was incomplete. A window was a sixteenth of the cache's memory, so it grew with the machine, and the tests use
small heaps. With 24 GiB heaps, a host and a region cache each read a new 2 GiB file while the region warmed it; the machine was shared.

| Window | Load average | Three files, each read whole at both nodes | Longest silence of a successful read |
|---|---|---|---|
| By memory | 58 to 183 | Both reads of the first got a 503, "timeout while waiting for an upstream fetch" | 2.4 to 7.0 s |
| At most 32 MiB | 338 to 359 | All 200, with the right hash | 1.3 to 1.5 s; 6.2 and 10.1 s for the first, on cold JVMs |

The host had joined loads that waited for the central cache to fill its window.
