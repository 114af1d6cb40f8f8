# Independent check of caches, hosts and changed tests in 0.7.0

A model that wrote none of it read the changes to caches, mounts, the client and the hosts' scheduler after `22096e2d`, and ran them on one shared machine at a load average of 30 to 115.
The cluster had one store, one central cache, one region cache and two hosts, with 30,000 files. Every result was compared with Git's ids and modes.

## Findings

**A mount's prefetch cached blobs without their hash.** Only `decodeContent` replaced a wrong one. After one damaged response, `findBlob` gave its stated size: 0 instead of 3 in the test, which `/v1/blobs` serves as an empty 200.
By reading, `cat`, Git packs and other clients' fetches would have failed until the eviction, since each assumes that a node has verified what it holds. The change is undone, which costs [a tenth of a mount's CPU time](mount-cpu.md).
Repairing each reader was rejected: a host cannot learn that a client has rejected a frame. Test: `FetchTest.corruptBlobThatIsLoadedAheadIsNotCached`.

**Two kills in a row left a workspace with files missing.** It happened once in each of two runs, of about 420 and 880 kills, and the code is the same in 0.6.0. A checkout recorded its intent, then linked its
[substitute](bug-w14-killed-checkout-lacks-files.md). After a kill during the links, the next command applied that intent in place, in view of every reader. The tests killed one command, and looked only at the end of the next.
The intent is now committed after the exchange, so that first kill discards it. A marker in the intent was considered, and adds a state without closing another case.
By reading, a kill at the one call between the exchange and the commit leaves the original at the old changeset: a caller inside returns to that, and what `--clean` would have discarded goes to `.piton/saved`.
`SubstituteRootTest` now looks before each rename of the next command too, and 4 of its 6 fault cases fail without the fix. About 1,100 further kills left no incomplete tree.

**Small jobs starved a large one.** A paused job advanced by 16 files in 250 ms. Jobs that have paused for 5 s now share 4 MiB more in each 250 ms, which is less than one more small job.
A grant to every job whose pause times out was rejected, since a backlog of large jobs would multiply it. Its effect on the p99 of small jobs was not measured.
Seconds for a checkout of 6,918 files, with the host and all jobs on two cores:

| Beside | Before | After |
|---|---|---|
| Nothing | 0.3, 0.4 | 0.5 |
| 12 stalled `cat`s; 4 slow readers; 8 stopped checkouts; 4 watches | 0.4 to 0.5 | Not run |
| 8 loops of `cat` | 1.4 | Not run |
| 1 loop of a 360-file checkout | 0.6, 0.8 | 0.9 |
| 4 such loops | Killed after 40, 25 and 25 | 14.0, 14.0 |

Beside the 4 loops, reading 1,844 files of a mount took 6.3 to 9.0 s instead of 0.3 to 1.0. That was before readers of the device got a fifth of the time.

**Open.** `Blobs` decodes without `decodeContent`, so damage that passes a cache's CRC32C fails a `cat` until a checkout or a mount replaces the blob. It is an error and no wrong byte. Found by reading.

## What held

| Trial | Result |
|---|---|
| Two runs of 150 and 170 s: new and reused checkouts, mounts, `cat` and archives, 8 at a time, at 4 revisions. 55 faults of both hosts and the region cache: flipped bits, zeroed blocks, truncated and deleted segments, damaged indexes, a full disk, pauses and kills. The page cache was dropped every 0.3 s, so the region cache read directly | 9,464 correct results, and none wrong but the double kill. Every other failure was a refusal or an exit code 4, except 24 results that the script lost to its own bug |
| A redaction of a blob that a host had prefetched, checked out and served in a mount | `cat`, `checkout`, three endpoints of the host and the region cache, the old mount and a new one all refused it. Its neighbors stayed readable |
| Pooled arrays, by reading | One returns to the pool only after a write has completed, never after a failure. A direct read's buffer returns after its last request, and each frame's checksum and key are checked in the output |
| A flipped bit in the output of 7 checkouts and 3 `cat`s of a simulation, before its inspector ran | Exactly 10 violations of `exact-content`, and exit code 1 |

Read but not run: the changes to search and to the marking of replayed lands. Not tried: Git clients under these faults, lands during them, and a hung device under direct reads.

## The search of `.git` for a missing file

The review of `74e3140e` found no defect. A FIFO, a symlink loop, a name that is not UTF-8, 1,500 levels and a copy of the file in `.git` left a deletion a deletion, and a move there stopped the land.
`status` of 1,628 files in a warm daemon, in ms:

| Files in `.git` | No file is missing | One is missing | `find -size` of `.git` |
|---|---|---|---|
| None | 32–58 | 27–56 | |
| 10,000 | 17–31 | 37–63 | 31 |
| 100,000 | 10–19 | 312–377 | 297 |

## Changed tests

| Change | Verdict |
|---|---|
| `waitForHandover`, in `DiskFaultTest` and `SlowDiskTest` | **Weaker, and restored.** It repeated the fault after any loss of leadership, so a leader that only sometimes handed over passed. It now repeats only if a read of main at each store shows that the fault began on a store that no longer led, which was the cause of the flaky runs. Both tests then passed 3 of 3 times, once on 2 cores. A read at the leader alone passed 6 of 6, twice beside 5 busy loops, but can miss an election that another store has begun |
| `FetchTest` accepted a wrong blob on the disk | Replaced, as above |
| `HostWarmUpTest` no longer asserts that readiness follows the last round | The product changed: a host is ready after 12. No test asserts that number |
| `transferLeadership` repeats a failed `store handover` | Only setup. `StoreMembershipTest` still requires one command to succeed |
| Most clusters have a small machine's JVM options | The tests of memory limits and heavy loads keep the defaults |
| Clusters wait for complete logs; `NodeLifecycleTest` repeats a copy; `BucketTest` finds the leader for each poll; `BranchTest` imports up to the limit; `OutputInspectorTest` replaces `CheckoutInspectorTest`; `scripts/test` has a third lane | As strict |
| Two metric names in `GitRemoteTest` and `HostWarmUpTest`; one request in `WriteRoundTripsTest` | Stricter |
