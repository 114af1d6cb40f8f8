# Serving Git's fetch

The fetch commands of four CI systems exited 128. Git's own best case for three directories still sends every tree, so the aim was also to beat a Git server.
Figures are from a 32-core machine that others shared, at a load average of 60 to 90 unless stated, so only ratios within a run mean much.

## What a node builds a pack from

| Option | Verdict |
|---|---|
| JGit's `UploadPack` on a cache | It chooses its own objects, so it cannot follow a hint |
| Stores serve whole Git trees | A wide directory would travel whole after each edit, beside the shards that the feed has already brought |
| Id lists as a new object kind, in fetches and the feed | They are keyed by a tree, not by their own hash, so the disk caches could not verify them. Derivation also ends after the feed event has left |
| Id lists and commits as service calls, cached in memory with one load for each key | Chosen. Trees and blobs are ordinary objects. The price: a restarted cache needs the stores for its first Git fetch |

60 concurrent clones of a hint at a new tip sent 21 requests to the store, and 60 checkouts 5. The clones start over a longer time, so probably fewer share a read of main; the requests were not broken down.
With a read of the refs in each listing, they were 70 to 81 against 9 to 21. [Later counts](#stampedes) have those reads paced.

The first walk asked for id lists level by level, which costs a far region one round trip each. A thread that warms them at each tip was rejected on paper: at 50
lands a second it is always a round trip behind the tip that a reader has just learned. `PathTrees` instead finds the trees from local objects and asks once,
during `ls-refs`. A clone of a hint or a view then waits for the stores twice, and a checkout once. That is counted from the code, not measured across regions.

## Negotiation

Each commit has the first sequence of main that contains it, so one `have` decides everything below it. That is false for a shallow client, which may
lack a lower commit that a new merge reaches. The rule is therefore "no shallow commit between the two". `ImportedHistoryTest` runs random fetches against Git's
own server and compares the clients' objects.

Objects are deduplicated by SHA-1 and not by Piton's id, since an archived tree can equal a derived one.

## Deltas

The plan was to send none. On real history that was the worst gap. A full clone of pytest, 18,233 commits:

| Version | Node | Wall | Pack |
|---|---|---|---|
| No deltas | Host, 256 MiB | 79 s, then 54 s | 1,221 MB |
| Deltas from the previous version at the path | The same | 24 s, then 10 s | 167 MB |
| The same | Region, 1 GiB | 7.9, 8.3, 8.4 s | 167 MB |
| `git clone --no-local` | | 5.6, 6.3 s | 44 MB |

The second row also has the two changes of the next section. The walk compares each tree with its parent's anyway, so the base is free. Versions are read as chains, so
each blob is decompressed about once and only one is held. The pack is still not compressed on loopback, and has no deltas against what the client has.

## Server CPU

| Change | Why |
|---|---|
| A plan keeps formatted trees up to 1/32 of the heap, not 1 MiB of parsed ones | Loading each tree a second time was 55% of a blobless fetch's samples |
| A blob is not hashed again when it is packed | The cache has verified it, and Git will |
| Stored blocks instead of deflate without TLS | Deflate at level 1 takes 20 times as long |

The first two were not measured apart. [Performance](../docs/performance.md#git-clients) has the result. An earlier run, before the caches' new disk format, gave 0.077, 0.059
and 0.38 of Git's wall time for the hint, the view and the blobless clone. Its clone of everything took 1.39 of Git's time and 4.0 of its CPU, because each blob was decompressed
and hashed at its read from disk, and decompressed again for the pack.

That clone then took 1.30 of Git's CPU; [a later change](#cpu-of-a-clone-of-every-file) reduced it. Git copies 2.1 GB of packed entries, whereas Piton decompresses 3.6 GB, hashes it for the pack's checksum and sends it. A cache of
deflated entries would close that, at the price of a second copy of the tip.

## What went wrong

| Fault | Found by | Fix |
|---|---|---|
| Six clones of 300,000 files on a 256 MiB host: one held the whole `result` budget, and all 8 small clones beside it were refused, as were the other five | Trying it | Large responses have the budget `plan`, and wait in turn with keep-alives. Small clones then took 0.08 to 0.28 s, against 0.10 to 0.17 s alone |
| A batch of 512 versions of a wide directory was allocated before it was charged | Reading | A directory's first object gives its entry count, so `TreeBatches` sizes and charges first |
| A keep-alive of admission control could have been written inside a half-sent packet | Reading | It is switched off when the pack begins |
| A path of 2,048 components could overflow the stack of the deriving thread | Reading | An explicit stack |
| libgit2 failed with "invalid packet line" | Trying it | It accepts no newline after `shallow ID` |

Git 2.39 and 2.56 passed 18 and 19 command sequences against each tier of an upgraded cluster while main moved, with `transfer.fsckObjects`. JGit, libgit2 1.9 and Dulwich 1.2
cloned fully, shallowly and from a view. go-git and the real runners were not run.

## A plan that exceeds the node's memory

A host with 256 MiB refused a full clone of 10,000 commits. A pack starts with its object count, so some plan must precede it.

| Option | Verdict |
|---|---|
| Spool the pack to disk | 600 MB for each such clone, on the disk that holds the jobs |
| Walk twice, and keep only the set of ids | The commit graph and that set still grow with the history |
| Relay the fetch to the next tier | Chosen. The host keeps the negotiation, sends one final request of v2, and copies packets. It serves v0 clients too |

That clone took 68 s at a load average of 135, with the same 397,339 objects as the source. Small checkouts on the host took 0.03 to 0.19 s beside it. The host spent
27 s of CPU, partly on a plan that it then dropped. A node that can relay therefore charges early: 24 bytes for each file of a first tree, and half of the
growth that it extrapolates from 256 commits. The gain of that was not measured. A store does not extrapolate, so a wrong estimate refuses nothing there.

A clone of Django's 53,000 commits then failed: the cold upstream sent no byte while it selected commits, and the host's request timed out after 8 s. Git allows
keep-alives only inside a pack. A relay skips them anywhere, so it now gets them from the start. That clone takes 183 s through three empty caches.

## `--shallow-since`

The walk stopped at a merge with one excluded parent. Git's boundary is that of all included commits, also of those behind such a merge, which a client with history may reach
in another way. The first fix named those only if the client certainly had them, because Git fails with "error in object: unshallow" when it later deepens a shallow commit that
it never got. 4 of 60 random sequences still differed, three of them in v0, whose request for the boundary has no `have`. Now the server names them all and also sends them: 0 of 60 differ.

## CPU of a clone of every file

30,000 files, 374 MB of pack, on a region cache at a load average above 100. Seconds of CPU for the last four of eight fetches:

| Server | CPU |
|---|---|
| Before | 0.91 to 1.04 |
| Blobs decoded from their frames into one buffer | 0.69 to 0.83 |
| `git upload-pack` into a pipe | 1.34 to 1.50 |

The first profile was half G1: right after a clone of the history, 450 MB of parsed trees kept the heap at the threshold of marking, and each fetch took 2.0 s. What remains is 25% zstd,
21% the pack's SHA-1 and 23% the kernel. Only a second, deflated copy of the tip would remove the first, and nothing removes the second.

On 300,000 files the benchmark then gave 10.1 s against Git's 10.3 s, in one run of three samples. The margin is within the noise.

## Blobless clones of 3 million files

The plain URL sends every tree. Each fetch parsed and formatted them all again, which took 21 to 27 s. Only the last option was built.

| Option | Verdict |
|---|---|
| Formatted trees on the heap | 220 MB of long-lived arrays in a heap of 1 GiB; a smaller set had already made G1 half of a fetch's CPU |
| A packed run for each subtree | A land invalidates the runs above it, and a pack must omit duplicate trees |
| A mapped file | Needs its own share of the disk budget, and verification after a crash |
| A ring outside the heap, with each tree's content and subtrees | Chosen. The walk parses no tree that the ring has |

The request then took 3.0 to 3.6 s at a load average of 200, and 48 s on a cold cache. On 300,000 files the server's CPU fell from 0.30 of Git's to 0.094.
A depth-1 clone of all 3 million files has a plan of 345 MB, which heaps of 1 GiB refuse.

## Cold clones

A cold clone was one chain of requests, so each tier worked while the others waited. Trees and id lists are now read in up to four slices, once a fetch has loaded 1,000 trees, in batches that grow with the heap.
Four batches of blob versions are fetched and encoded at once. Versions of a wide directory share the entries of their shards; before, a root of 3,000 entries filled a batch with one commit, and was built and hashed twice.

An idle machine of 32 cores, new JVMs without AOT caches, sealed history, and a bare clone from a region cache. Seconds, in three alternating runs; the third pair waited for the hypervisor. Each run had 110 s in all, so some cells have fewer. Git is `file://`. The changes were not timed apart.

| Repository | Cold, before | After | Warm, before | After | Git |
|---|---|---|---|---|---|
| 3,000 root entries, 8,400 commits | 63, 56, 75 | 18, 19, 23 | 12.5, 10.8, 12.1 | 5.8, 6.2, 6.8 | 3.4 to 5.3 |
| 576,000 files in 116,000 trees, blobless at depth 1 | 5.6, 6.8 | 4.0, 3.9, 5.0 | 0.67, 0.72 | 0.73, 0.81, 0.92 | 1.2 to 1.7 |
| 5,000 commits of three 33 KB files | Not reached | 12.1, 11.1 | | 1.8, 1.7 | 1.3, 1.4 |

The warm blobless clone is about a tenth slower; the cause is unknown. Django showed no gain on a saturated machine: 179 s at a load average of 130, and 190 s at 140 to 216, with 21 more tags and 14,800 store requests against 9,400.

What stands in the way: Django's history is 5 GB of content for a pack of 300 MB. The store decodes each version from its pack and compresses it again, which is half of its 100 s of CPU, and each cache decompresses and hashes it.
Git copies its deltas. Only moving sealed frames between tiers, or keeping the Git pack of a sealed range, would close that. [Warming the tip's trees](#warm-trees) came later.

## Stampedes

60 concurrent clients on one host at a new tip, on that idle machine. Requests at the store, in four runs:

| Client | Reads of main | Lookups of refs and ids | All |
|---|---|---|---|
| `piton checkout` | 7 to 14 | 0 | 9 to 16 |
| A view | 12 to 34 | 1 | 13 to 42 |
| A hint | 17 to 36 | 8 to 24 | 25 to 65 |

The checkouts mostly ended within 170 ms, and the clones took 190 to 1,130 ms, so fewer shared a read of main. The rest is the read of the refs, at most 100 a second from a cache whatever the number of clients.

| Option | Verdict |
|---|---|
| One service call for the tip and the refs | Git's reads would no longer share a request with checkouts, and a hint would lose its bundle and its wait for the feed |
| The refs' version in every read of main | Release 0.6.0 rejects trailing bytes, and every checkout would read the store's database |
| The version only if a reader in the batch asks | Chosen. A node that has reached it lists the refs alone. A response without it falls back to the paced request |

That removed the lookups but two, the commit and the id lists, and leaves the reads of main, which were 26 to 56 for 60 clones on a loaded machine. A reader can share only a request that starts after it arrives, so the count
is the time over which Git's processes start, divided by the pacing. A listing therefore lets its first node wait until 20 ms after the previous request. A checkout that joins starts the batch at once, and upper tiers add no wait.
Before, a hint waited up to 10 ms on each tier for the refs. A growing interval would cut the count further, but would cost a busy node's clones 50 ms each; it was not built.

| 60 clients, requests at the store | Checkouts | Views | Hints |
|---|---|---|---|
| At once, load average 110, before | 11 to 21 | 27 to 48 | 72 to 99 |
| At once, load average 180, after; the first two rounds ran beside the warming of blames and are left out | 9 to 22 | 24 to 43 | 33 to 38 |
| At once, 7 idle cores, after; four runs | 24 to 35 | 18 to 22 | 25 to 27 |
| Evenly over one second, 7 idle cores, after; two runs | 59, 60 | 47, 48 | 46, 50 |
| The same, each with random paths of 305, load average 140; first and fourth round | 59, 58 | 97, 59 | 91, 69 |

By itself the version saved the 30 to 48 lookups of the hints; views never read the refs, so their fall is the wait's alone. The last row remains: the first clone of some paths in a cluster asks for their id lists.

A first draft counted a version as reached after any page of changes. A branch that moves during the paging is then missing, so only a last page counts.

## Warm trees

**A moving tip made a warm node cold.** The ring overwrote its oldest records, which are the trees that never change. A walk added each again in the order in which it had first written them, and so overwrote the next that it needed:
one wrap cost a whole cold clone. This was found by reading, and `TreeCacheTest` reproduces it. A walk now appends a record again when it finds it in the oldest quarter. A reference bit was rejected, since each new tree is read right after it is added.

**The first clone** builds 55,000 trees in a new JVM, which no tuning brings to 0.6 of Git's 1.6 s, so they must be built ahead. `capacity.warm_git_trees` walks the tip every 2 s.

| Trigger | Verdict |
|---|---|
| Always, on region caches | 220 MB also where nobody uses Git, and the first commit id closes the window for an anchor |
| After a node's first blobless clone | Does not help that clone, and builds more trees than later clones would on demand |
| A key | Chosen |

| First blobless clone of 300,000 files; Git takes 1.5 to 1.6 s and 1.5 s of CPU | Wall, s | CPU, s |
|---|---|---|
| Without the key, four runs | 2.0 to 2.7 | 3.7 to 4.8 |
| With it, two runs | 0.54, 0.55 | 0.80, 0.88 |
| Later clones | 0.51 to 0.61 | 0.15 to 0.16 |

The remaining CPU is probably compilation. Four Git clones in the training of the AOT cache cut the CPU of a host's first clone of a view from 860, 510 and 540 ms to 290, 360 and 360, in alternating runs at a load average of 150; the table includes that.

With the key, on 3 million files and 6 cores for the store, the region and the clients, the trees were cached 52 s after an empty start. A fetch of all 161 MB of them took 1.3 to 2.2 s at a fixed tip, and 1.1 to 2.7 s
in 11 fetches during 90 s at 50 lands a second, none refused. Without the key, at a load average of 120 to 235, a cold fetch took 197 s beside the load of the tip, and one after 5,000 more lands 9 s.

What stands in the way: a fetch still builds the last seconds' trees level by level, with one round trip to the stores for each level's id lists. And at a load average of 200 the deriving thread got a fifth of a core, fell behind 50 lands a second on that repository,
and every listing was refused until it caught up. A land takes it 3.3 ms there, and about 9 ms in a backlog, where all of 8 stack samples were in the records that follow each overflow of `GitTreeEditor`.

## Small jobs beside a full clone

One run at load averages of 140 to 190: a host of 256 MiB served a bare clone of Django (571,935 objects, which `git fsck --strict` accepted), while a loop made small jobs on it. In ms, as p50; p90; maximum:

| | Before, 30 jobs | During, 327 | After, 30 |
|---|---|---|---|
| `piton checkout` | 52; 88; 103 | 50; 82; 185 | 40; 57; 73 |
| A clone of a view | 260; 359; 597 | 281; 427; 942 | 213; 374; 456 |
