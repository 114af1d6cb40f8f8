# A search index that only rules out

**Problem.** A whole-repository `grep` ran on the caller's host: 52 s at 300,000 files, 2.7 times `git grep`, with 1.6 GB pulled into
that host. Finding a file by name listed every path. The region caches hold the tip, but have about 4 cores, memory for a tenth of it, and
jobs to serve.

## What the index is keyed by

| Option | Verdict |
|---|---|
| Shards of paths at an indexed revision, as in Zoekt, and a diff to the requested one | Rejected on paper. The diff needs the old trees, which the cache evicts, and a wrong index gives wrong paths |
| Blob ids only, as in Blackbird, and a walk of the revision | Rejected on paper: the walk of 3 million files takes seconds, against a goal of 300 ms |
| A segment for each subtree of a few thousand files, by tree id | Rejected on paper: one changed file rebuilds megabytes |
| **Blob ids and tree ids, with the edges between them** | Taken |

The index answers one question: can this id, or anything beneath it, match? The search walks the real trees of the requested revision and
skips what is ruled out. An unknown id is a candidate. So there is no notion of "behind", a draft or an old changeset needs no code, and
every path and line comes from the `Repository`, which enforces redaction. Finding by name is the same structure: a tree's names are
its text. A lookup marks the matching nodes, and one sequential pass over the edges marks their ancestors.

The parallel scan is a second filter of the same kind. It says which blobs have no matching line, and the one old `GrepScan` produces
the results and the cursor. Matching files are read twice, which a page's limit bounds.

Keys are 64-bit hashes of ids under a secret salt. A lookup collides with probability 2 × 10⁻¹³ at 4 million nodes. A plain prefix of the id
would let an author find a collision in 2³² steps, and hide a file from searches.

## Lucene against bit-sliced Bloom filters

Apache Flink's tip: 21,971 text files of 181 MB; 68 MB compressed with its binary files. Lucene 10.6.1 had its best case: document ids only,
no norms, grams deduplicated beforehand, one segment. Build is the CPU time of one thread, without decompression; the Bloom rows also lack the
transposition. Queries are 60 random words of each length that are words of at most 3 files. Cells are the median and p90 of the candidates.

| Structure | Size | Build, MB/s | 3 letters | 4 to 5 | 6 to 9 | 10 to 15 | 16 and more |
|---|---|---|---|---|---|---|---|
| True matches, as substrings | | | 13; 5,892 | 3; 714 | 2; 11 | 2; 8 | 1; 3 |
| Lucene, 3-grams | 0.23 × | 33 | 13; 5,892 | 106; 3,681 | 12; 726 | 15; 166 | 6; 64 |
| Lucene, 4-grams | 0.52 × | 21 | All | 4; 714 | 3; 46 | 3; 22 | 1; 6 |
| Bloom, 3-grams, density up to 0.5 | 0.10 × | 484 | 6,035; 20,109 | 2,833; 12,632 | 710; 3,742 | 206; 1,140 | 24; 340 |
| The same, 0.2 | 0.29 × | 680 | 2,172; 19,941 | 757; 7,034 | 53; 1,423 | 54; 492 | 8; 87 |
| Bloom, 4-grams, 0.5 | 0.15 × | 638 | All | 4,011; 17,966 | 313; 2,101 | 33; 278 | 2; 39 |
| The same, 0.3 | 0.27 × | 629 | All | 2,048; 14,067 | 29; 357 | 6; 82 | 2; 12 |
| **Bloom, both, 0.5** | 0.24 × | 410 | 5,946; 20,737 | 736; 5,953 | 26; 460 | 9; 79 | 2; 15 |
| The same, 0.4 | 0.32 × | 380 | 4,510; 20,033 | 337; 3,250 | 11; 285 | 5; 71 | 2; 12 |

The guess was that posting lists would be twice as large. They are not: Lucene's 3-grams have the same size, and narrow a rare word of up to 5 letters
far better. From 10 letters, which is an identifier, the filters narrow better. They were taken for the build, which is 12 times as
fast: 60 GB of text take a new region cache minutes of one core, not over half an hour. Lucene also verifies checksums only in merges, so
damage could silently drop a match, and it has no place for the edges.

## Other decisions

- **No `mmap`.** A page fault on a slow disk holds up every safepoint, and with it all checkouts. Rows are read with `pread`, in pages of 4 KiB with a CRC32C.
- **No `nice`.** On a machine that other processes saturate, a thread at nice 19 would reach safepoints late. The threads use `TimeSlices` instead: after each 2 ms, they pause while virtual threads wait for a carrier.
- **Merges drop dead nodes without reading content.** Only the last segments are ever merged, nothing else refers to their nodes, and `Long.compress` removes their columns.
- **Forwarding is the public `GET /v1/grep`,** not a service call. Those are hedged, which would double each search of a second and mark its node as suspect. A 0.6.0 region serves that request too.
- **A cursor inside a file names the file.** It used to mean "the first file after this path", which differs between nodes that skip different files.
- **U+017F and U+212A** fold to `s` and `k`. A file with either is always a candidate, so the index folds only ASCII.

## Measurements

All on a shared 32-core machine, with the region cache on 4 cores, a warm page cache and no AOT cache. `docs/performance.md` has the current table.

| Flink's tip, load 60 | Piton | Git 2.39 on all cores |
|---|---|---|
| Index | 16.7 MB for a tip of 71.8 MB, in 2.0 s | |
| A rare literal; the same in `(?i)\w*WORD\b` | 38 ms, at most 75; 38, at most 90 | 1,631 ms |
| `[A-Z][0-9]{6}[a-z]{3}` | 681 ms | 2,072 ms |
| A file by name | 41 ms | 68 ms |
| Fetches beside 4 scans, against alone | p50 30.5 against 28.0 ms, at the same rate | |

The last row is one run of 4 s each, and its clients did not saturate the region. So the pause under load is not yet measured.

| 3 million files of about 100 bytes | Result |
|---|---|
| Index, load 200 | 255 MB in 43 s. The region's objects take about 700 MB, so 0.36 ×: a small file's fixed 20 bytes and its 2 grams a byte do not compress |
| 40 new literals; names. Load 100 | p50 71 ms, at most 133; 49, at most 70. In a new JVM 87, at most 681 |
| The same at 49 merges/s of 3 files | 78, at most 168; 61, at most 117. The indexer takes 0.03 cores |
| The scan | 9.9 s and 24 s of CPU at load 85. `git grep` took 150 s in one run, mostly in the kernel; `git ls-tree -r` 3.8 s |
| `**/BUILD`, 1,917 results | 0.8 s, at load 180 |

| Change, each in one run at differing loads | Region CPU before | After |
|---|---|---|
| The pass over the edges branches on "no mark here", which is predictable, and copies its integers in bulk. It was 42% of a lookup's samples | 38 ms for a name | 27 ms |
| A scan asks the index only about files of 4 KiB or more. Lookups were about a quarter of its samples | 33 s | 24 s |

The scan runs four lanes of a file through the DFA in step, to hide the latency of each lookup. Its gain was not measured by itself.
Blobs are hashed before they rule anything out, since damage that passed the cache's CRC would hide a match.

A host of this release was also run against a 0.6.0 cluster: a plain search is forwarded, and one with a glob or `first_match` runs on the host.

## What stands in the way, and next steps

1. **A scan still slows fetches,** and two thirds of its CPU are zstd and SHA-256: [the measurement](scan-cost.md). **Not measured:** an index that exceeds the page cache. With a cold disk a lookup reads one row for each gram, width and segment in turn; those reads could be issued together.
2. **A name in a small repository** is bound by [the command's fixed cost](scan-cost.md#a-file-by-name-in-a-small-repository).
3. **A rare word of up to 5 letters** leaves 3% to 27% of the files. Posting lists for rare 3-grams would fix that.
4. **`log -S`** diffs one changeset after another on the host: 52 s for one top-level directory of the 3 million files, with a cold host. The index cannot help as it is, since it drops old blobs.
5. **The indexer yields only when virtual threads wait for a carrier.** On a 2-core region it was 5% of the samples, and it competes after a land of 5,000 files.
6. **A workspace keeps the files that a glob matched,** not the glob. `update` should evaluate it again.
7. **The signature of a redacted blob** stays in the index until a merge drops it. No request can read it.
