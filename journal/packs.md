# Packs: the format

## The problem

A store compresses each object alone, so a real history takes up to 8 times Git's space. An earlier model showed that sorting versions by path and compressing 4 MiB
together reaches Git's size with no delta code. `modules/pack` is that format. [Sealing](sealing.md) puts it to use.

## Method

`PackBenchmark` reads a repository from a store, packs every tree and blob of main, and reads them back against the source. The histories are the first-parent
commits of three public repositories. The peer is Git 2.39 on the same commits' trees and blobs, with new deltas: `git pack-objects --no-reuse-object --delta-base-offset
--window=10 --depth=50 --threads=8`. Both sizes include the index, and neither has commits. Each figure is one run, on 32 cores at a load average of 20 to 120, so sizes are exact and times are rough: a second
run on Django had the same sizes, 44 CPU seconds, and reads that took twice as long.

```sh
scripts/build && scripts/maven -pl modules/pack -am test-compile
java -Xmx6g -cp "modules/pack/target/classes:modules/pack/target/test-classes:target/piton/lib/*:$ASSERTJ_JAR" \
  -Djava.library.path=target/piton/lib/native dev.piton.pack.PackBenchmark EMPTY_DIRECTORY 100000 1000
```

## Results

| | Django | Loki | Godot's demos |
|---|---|---|---|
| Changesets; objects | 34,267; 416,516 | 14,327; 282,051 | 941; 30,200 |
| Raw MB | 3,279 | 6,744 | 625 |
| Today, each object alone | 1,024 | 1,489 | 435 |
| Git's pack and index | 137 | 287 | 402 |
| **Packs and index** | **75** | **330** | **397** |
| Against Git | 0.55 × | 1.15 × | 0.99 × |
| CPU seconds to write; Git's | 27; 119 | 111; 277 | 25; 67 |
| One object, with no frame cached: mean ms; KB read | 1.5; 238 | 3.6; 240 | 1.2; 336 |
| The last tenth in time order, 256 MiB of frames cached: ms an object | 0.38 | 0.71 | 0.19 |
| A whole old revision in pack order: objects; frames read | 9,064; 794 | 26,296; 2,090 | 3,143; 490 |

The CPU times are not like for like: Git first resolves its old deltas, and the writer first decompresses and hashes each object. Reads come from the page cache, and include
hashing and compressing the object again. A store would add its changesets and indexes, about 45 MB for Django, and a loose copy of the tip.

## Options, each changed alone

The Django rows, except the first, ran with long-distance matching, whose own result is the base for them.

| Django | Pack MB | CPU s | Random read, ms | Verdict |
|---|---|---|---|---|
| **Level 9, 4 MiB, split at 256 KiB** | **69.5** | **27** | **1.5** | |
| With long-distance matching | 70.3 | 30 | 1.5 | No gain, nor on Loki (328 against 326): the window of level 9 already covers a frame. I had expected one |
| Level 3; 6; 15 | 74.3; 71.2; 68.7 | 23; 26; 92 | 1.4 to 1.7 | The order does the work, not the level |
| Frames of 1 MiB | 105.9 | 35 | 0.44 | Reads are 3.5 times as fast, for 51% more space. Worth another look for trees, which each read of an old revision needs first |
| A set for every 1,000 changesets | 164.2 | 40 | 1.8 | 2.3 times the space, but reads in time order take 0.09 ms. Small sets must be merged later |

| Godot, mostly binaries | Pack MB | KB for a random read |
|---|---|---|
| Frames are never split | 392 | 1,766 |
| Always split to about 256 KiB | 408 | 278 |
| **Split unless that costs over 10%** | **397** | **336** |

That one rule replaces a test for incompressible objects, which would have separated the versions of a large binary that changes little. It compresses such frames twice.

**A pack holds no ids.** Full keys would add 33 bytes an object, or 20% of Django's packs. They follow from the content, which every read hashes anyway. The index has 14 bytes an
object, and a checksum in each block of 4 KiB: without one, a flipped bit would make an object certainly absent. A test flips a bit in every byte of every file, and truncates each
at every length. The costs: proving that an object is present decodes its frame, and the objects of a lost frame can be named only by prefix.

**Files are opened for each read.** An interrupt closes a shared `FileChannel` for all readers, and requests are interrupted at their deadlines. A mapping turns a disk error into a crash.

## The obstacles to sealing, as they looked before it was built

I began with the plan that each store seals by itself, with no log entry. Reading the code that this touches showed that it would break promises of the manual.

| Obstacle | What sealing must do |
|---|---|
| The repair of a damaged majority merges the records of stores at one log index, and fetches lost objects by id | Make packs identical on all stores, by a log entry that names them and deletes the loose copies. A damaged frame is then fetched by name and offset. The writer's bytes depend only on its input and on zstd's version, but that can differ, so copy the leader's files |
| The tip must stay fast, and a moved or shared file is "replaced" at one path while the tip still has it | Seal what a range of changesets replaced (`ObjectDiff`, from child to parent), less a set of the tip's prefixes. Drafts' objects need a rule of their own |
| Blame, export and the Git ids read history in time order, at 0.4 ms an object: about 160 s for Django | Seal only below the cursors of those derivations, and keep their first sets small |
| `verify` reads each blob of each changeset to check its size, and scans objects in key order; both would be random reads of frames | Scan the packs once into the expected database, with sizes, and join that |
| A snapshot and a backup are flat directories of immutable files | Keep packs in `current/`, list them under the key `P`, link them with each checkpoint, and teach `isDataFile`, `verifyFile`, `verifyDirectory` and `BackupVerifier` the suffixes |
| A deletion frees nothing until RocksDB compacts its blob files, and the Raft snapshot links the old ones | Compact the column, and then request a snapshot |
| A miss reads one block of every index, and the writer keeps its entries in memory | Merge the sorted runs; bound a set to some millions of objects |

## The basis of the sizing

A store holds the whole history, unless it evicts old content. Django's main and 528 tags have 52,329 changesets, which change 248,266 files. After `piton store compact`, a store has 316 MB, 1.07 times Git's pack.
In 14 ranges instead of one, a path has fewer versions in each, as in a larger repository:

| | MB | Bytes for each changed file |
|---|---|---|
| Packs of file contents, which eviction moves to the bucket | 123 | 490 |
| Packs of trees, and the packs' indexes | 37 | 150 |
| RocksDB's objects: the tip, changesets, and Git's original commits | 96 | 390 |
| The map of Git ids | 76 | 310 |
| Other indexes | 39 | 160 |
| The database | 371 | 1,490 |

The next table multiplies those figures by 9 files a changeset, and assumes that the 90 GB are 1 million changesets. Deeper directories add trees, and binaries do not shrink.
The larger figure for content assumes that each merge adds 68 KB, as the 90 GB did.

The memory of the larger store is 32 GB so that 5 GB of Bloom filters stay in the page cache. A snapshot links every file, one for each 27 to 64 MB, while applying
pauses. At 28 µs a link, that is up to 1 s for 1 TB.
