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

That clone still misses its CPU target of 1.0. Git copies 2.1 GB of packed entries, whereas Piton decompresses 3.6 GB, hashes it for the pack's checksum and sends it. A cache of
deflated entries would close that, at the price of a second copy of the tip. No repository of 3 million files was measured.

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
