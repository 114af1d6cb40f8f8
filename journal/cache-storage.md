# The storage of a cache

## Problem

Every figure of 0.6.0 was of a repository that fits in the heap. With 300,000 files, a tenth of the real tip, a region cache served 22 fetches of 300 files per
core-second from its disk, against 1,450 for TLS alone. Each object of about 2 KB cost 160 µs: a probe of RocksDB's memory that threw an exception, a hand-off
to another thread, the lookup again in up to four generations, zstd and SHA-256.

## Roofline

One thread of the 32-core machine, a load average of 40, ext4 on a virtual disk. CPU time, in µs.

| Operation | 2 KB | 64 KB | 640 KB, a whole fetch |
|---|---|---|---|
| `preadv2` from the page cache | 1.2 | 12 | 100 |
| The same from the device | 15 | 32 to 47 | 280 |
| CRC32C | | | 10 |
| SHA-256, without zstd and of the compressed size only | | | 550 |
| A hand-off from a virtual thread to a platform thread and back | 22 to 38 | | |
| AES-GCM; with the socket, in OpenSSL | | | 200; 690 |

| Tier and case | Floor | Bound by |
|---|---|---|
| A region, from the page cache | 0.8 ms for 640 KB, or 1,250 a second | TLS and the socket, 86% |
| A region, from the device in one read | 1.0 ms, or 1,000 a second. Each further read adds 0.04 ms | The same, then the kernel's page allocation |
| The same with a read for each of 381 objects | 16 ms | Reads and hand-offs |
| A warm host, 30,000 files of 200 MB | 0.4 s | zstd. The job's file creation, about 2 s, runs beside it |
| A cold host | 0.65 s | zstd, SHA-256 and TLS |
| A new shared cache | About 230 MB/s a core | zstd and SHA-256 of 1.8 bytes for each byte received. Across 80 ms, 200 MB/s needs 16 MB in flight |

So three things matter, in this order: the number of reads that reach the device, no SHA-256 on a read, and no hand-off for a read that the page cache serves.
A system call for each object is cheap in comparison: 381 of them take 0.5 ms.

## Options

None of the rejected ones was built. Their costs follow from the table above.

| Option | Outcome |
|---|---|
| RocksDB with `multiGet` and one hand-off a batch | Keys are hashes, so neighbors in a walk are scattered in the tables: still 381 reads of the device |
| A file for each small subtree | 100,000 files or more, an `open` for each read, and no lookup of one object without a second copy |
| `mmap` | A fault on a hung disk blocks a thread that the JVM cannot bring to a safepoint, and so the whole node |
| `sendfile` | The JDK has no kernel TLS |
| **Append-only segments of wire frames in walk order, with an index outside the heap** | Chosen |

The JDK's TLS socket later sent 500 KB in 0.25 to 0.4 ms, so the first two floors are about half of what the table says.

## Design

[The manual](../docs/caches.md#disk) has the format. The reasons:

- **Extents are index entries, not copies.** Every tree whose subtree is small and contiguous gets a second entry that spans it, so nested extents share their bytes, and each object in
  one can still be read alone. After a land, the unchanged subtrees beside the changed path remain extents.
- **The checksum is in the index,** so the file holds nothing but frames, and a copy by eviction cannot hide damage. It is computed from verified bytes. CRC32C lets random damage pass once in
  4 billion times; see [the promises](#the-promises).
- **`RWF_NOWAIT`** tells a read that the page cache serves from one that may hang, which [bug C7](bug-c7-hung-cache-disk.md) could not. The buffer is outside the heap: a critical downcall into
  a heap array would save a copy, but a call that blocks after all would stop every safepoint.
- **The index is saved after the frames are synced.** Checksums alone would give no wrong byte, but after a power loss the warmer would believe in objects that it does not have.
- **CLOCK over segments.** The old rule, to rewrite a hit in the oldest quarter, forgets whatever is not read during that quarter. A segment that is mostly used is not copied but moved in the order.
- **The index at the real size.** 4 million entries load in 2.9 CPU seconds on a heap of 64 MiB. A segment ends at 65,536 entries, since a start and an eviction hold those of one in the heap.
- **Redaction later.** An extent hides its blobs from a check by id. Denying a blob must therefore drop the extents too: changing the constant in `LogKey` does so for all, and the compactor rebuilds them. Frames name
  their objects, so a scan finds the segments to drop. A new kind of object needs only a tag.

## The promises

At first a host's own jobs relied on the CRC, although the manual says that a host hashes what it reads from its disk. Adding the CRC's polynomial to a stored blob gave a checkout wrong bytes and exit code 0
(`DiskCacheTest.damageThatKeepsTheChecksumIsFetchedAgain`). Now the node that decompresses a blob hashes it, and on a mismatch drops the segment and fetches the blob again. That costs 0.6 ms for each MB of hits, and nothing between caches.

| Consumer | Wrong bytes | A failure after the response has begun |
|---|---|---|
| Checkout, `cat`, `/v1/file`, mount | SHA-256 in `decodeContent`. Before, only the CRC | The walk must end, and a file has a `Content-Length`; a mount's read gives an error |
| Archive | The same. It always hashed | No last chunk, and a reset, so `curl` fails. `tar` alone may not, as in 0.6.0 beyond 32 MiB or on a partly warm host, so the recipe has `pipefail` |
| A cache's own blames | The same. Before, only the CRC | |
| A fetch | The receiver hashes | An error frame in place of the end marker. The SDK resumes at another node |
| Git | Git hashes each object, and checks connectivity | The pack lacks its trailer |

An entry that points at an intact frame of another object is a miss, since a read compares the frame's whole id (`ObjectLogTest.entryThatNamesAnotherObjectsFrameIsAMiss`). Within an extent, the reader's walk checks each id against its parent.

## What each change gained

300,000 files; 1 GiB heaps; fetches of about 500 KB per region CPU second. The load average was 20 to 130, which moves these figures by up to a factor of two.

| Version | From the device | KB read from it | From the page cache | Method |
|---|---|---|---|---|
| 0.6.0, whose heap still served part of these jobs | 143; 143 | 151 | 160; 242 | `sim bench`, 400 to 700 fetches/s |
| Segments, with the kernel's read-ahead | 317 | 1,704 | 468 | The same, at a load of 110 |
| `FADV_RANDOM`, and 64 KiB ahead, doubling | 501 to 530 | 640 | 1,050 to 1,176 | A client that verifies nothing, 1,000 to 5,000 fetches/s |
| The walk's next ranges in one hand-off | 819 to 847 | 428 | 1,075 to 1,155 | The same |
| The same | 639; 562; 419 at a load of 230 | 456 | 805; 733; 465 | `sim bench` |
| The same on an idle machine, whose TLS floor was 1,477 and 1,873 instead of 3,300 to 4,500 | 248; 426 | 452 | 546; 574 | `sim bench --duration 6`, another seed |

**The required 700 from the device is missed in the benchmark.** It is reached only at several thousand fetches a second. The probable cause, not profiled, is that requests then share thread wake-ups, and that the compilers have finished.

In the profile from the page cache, copies in the JVM are 17%, the copy from the page cache 9%, AES-GCM 9%, the rest of the kernel 19%, and index lookups 4%.
[The fetch path](fetch-path.md) continues from here, and has the current rule for compaction.

## An aged cache

| After a day of lands | From the device | From the page cache | 50 hot jobs |
|---|---|---|---|
| 0.6.0 | 90; 87 | 158; 131 | 364; 707 |
| Now | 425; 242 | 628; 517 | 794; 714 |
| Now, on the idle machine | 252; 273 | 459; 488 | 613; 614 |

The first column includes the compactor's CPU, since only a fetch triggers it, and at 16 MB/s it needs longer than that measurement. Compacting after each land would spare the first reader, but rewrites about 130 KB for each
changed directory, 20 MB/s at the peak rate, mostly for versions that the next land replaces. The next step is to do so for directories that have been unchanged for a minute.

## The cost for a repository that fits in the heap

30,000 files; `sim bench --sections checkout,cold`, three alternating runs of each on an idle machine. The later build has all of 0.7.0's changes.

| Measure | 0.6.0 | `8253ea68` |
|---|---|---|
| `piton checkout` of 300 files on a warm host, p50 in ms | 15.5, 15.7, 16.0 | 15.1, 17.2, 16.3 |
| Cold checkouts per region CPU second | 367, 345, 364 | 317, 307, 320 |

**The second is 13% worse, past the bound of 10%.** It was not profiled. 0.6.0 served these from the heap, and now each costs two more copies and a checksum, about 0.2 ms of the 0.4 that it lost.

## Wrong guesses

- **That the kernel's read-ahead would do.** It cost nothing in the microbenchmark, whose reads were isolated. A fetch makes a few adjacent reads, which the kernel takes for a scan, up to this machine's 8 MiB.
- **That an index block's CRC was enough.** A property test copied one segment's index over another's, which then hid the intact entries. The checksum now includes the segment's number.
- **That the newest copy of an object could always win.** If a draft's extent is newer and is evicted, the tip's extent still has the blob, but no entry finds it. Eviction now points such entries back.

## The thresholds of 0.7.0

- **Extents.** A subtree of up to 512 KiB whose whole walk is contiguous has an entry of its own, and is served by one read. One that lands have scattered widely is written again after a fetch from the device.
- **Eviction** drops the oldest segment, after copying what was used since its last turn.
- **Reads** are in batches of 512 KiB. A host loads what its page cache lacks, with the next 2 MiB of the walk. A shared cache does so for one batch in 16, without reading ahead, and reads the others with `O_DIRECT`, in up to 64 buffers of 2 MiB outside the heap.

For misses:

- A stream claims the next 4 MiB of its objects. Other requests wait for those instead of loading them, and so follow the stream. A small request leaves it after 100 ms, and a host's small job never follows a large checkout.
- If a batch receives nothing for 2 s, and for twice the last one's latency, requests that need only part of it load that part themselves. One with a shorter timeout does so at half of it, and takes the first copy.
- A stream that is known to exceed 4 MiB has a separate connection and selector thread.
- At most 6 streams proceed at their clients' pace, since unread data stops the connection for all. Others load 32 MiB at a time.
- A stream's receive window is 1/64 of the heap, from 4 to 16 MiB.
