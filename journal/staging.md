# Staging large writes

## Problem

A 4 GiB blob, a change of 500,000 files and an import of 3 million must land atomically in a 1 GB heap, through log
entries of about 1 MB, without stopping small lands.

## Design

- Blobs and file list pages go ahead in upload entries, so the entry that moves main stays small whatever the change.
  All uploads share a window of 4 MiB in flight, which is the most that a land can find ahead of it in the log. A
  priority queue was not needed for that.
- The last object of an upload is held back until the hash has been checked, so a blob with the wrong id never becomes
  visible. Its earlier chunks remain as unreferenced uploads, with their time.
- Trees are written as they are derived and dropped from memory past 32 MB. History records are written in parts of
  4 MiB. Neither is reachable before the tip moves.
- A large change is checked on its request's thread for seconds while main moves. The sequencer keeps its recent touches
  for as long as a land in progress needs them (up to 48 MB), so the change does not have to start again.

## Measurements

`LandBenchmark`, three replicas in one JVM, on a shared 32-core machine; single runs.

| Write | Time | Small lands meanwhile | Heap for all three | Load average |
|---|---|---|---|---|
| 5,000 new files, every second | 109 to 156 ms | 16 writers: p99 34 ms, maximum 89 ms | 3 GB | 25 |
| 150,000 new files | 3.8 and 5.0 s | 16 writers: p99 233 ms, maximum 992 ms | 3 GB | 37 |
| 500,000 new files | 10.3 s | | 1 GB | 66 |
| Import of 3 million files in one commit | 36 s | | 3 GB | 76 |

## Taking large changes off the serial path

In the runs above only preparation ran beside small lands. Editing the trees in the sequencer, deriving them again on each
follower and writing the history at apply were serial, at about 7 µs per file.

| Serial work | Options | Built |
|---|---|---|
| Editing trees | Graft subtrees three ways; or apply the *other* lands to the large change's trees | The second. The two sets of files commute, or they would conflict, so `TreeDiff` and `TreeEditor` already do it. Rounds on the request's thread shrink the gap, as in live migration |
| Deriving them on followers | Carry the last trees in the entry; or name two roots and let each replica apply the gap | Two roots. The entry's size stays fixed, and the final root is still checked |
| Checking 150,000 paths against recent touches | Hash lookups for each path; or a binary search of its sorted paths for each recent touch | Whichever list is shorter is iterated. The gap's *diff* cannot serve, since a touch that was reverted must still conflict |
| History records, whose keys hold the sequence | Stage them under an indirection, which every later read pays for; or write them after main has moved | Afterwards. Meanwhile a query compares the changeset's two roots, which gives exactly its touches |
| 4 MiB of uploads ahead of a small land, up to 15,000 objects | A priority queue cannot reorder a log; a smaller window | About one entry, while small lands arrive |

A late write of a path's last touch must not overwrite a later changeset's, so it uses RocksDB's `max` merge operator. The
sequencer edits directly if the gap has more files than the change, so two large changes cannot starve each other.

The first measurement showed a stall that none of this addressed: beside a 100 MB binary, the small lands' p99 was 136 ms,
against 115 before. Each 128 MiB of log takes a snapshot, which paused applying for a flush so that it held whole
entries. Only a backup needs that, so Raft's snapshots no longer pause.

[land-rate.md](land-rate.md#each-change-by-itself) times staging, deferred history, the smaller window and unpaused snapshots, each by itself.
The binary search was not timed alone.

## A failure found on the way

A legal path of 2,000 components overflowed the stack in the recursive tree editor, in some runs only, since frame sizes
depend on the JIT. On the apply thread that would have stopped a replica at every replay. The editor is now iterative.
The same path made 4 MB of history keys, so keys now hold the digest of a path above 255 bytes.

## The thresholds of 0.7.0

A change of more than 256 files, or a stack with so many for each draft, is staged beside small lands. Its request builds and uploads the trees on a recent tip,
and applies the lands since then to them, up to 6 times, until at most 8 files remain for the sequencer. Each replica writes its history records after main has moved,
and compares trees until then. With 32 changesets in this backlog, the next is indexed before main moves.

A draft of more than 256 files also uploads its trees. For a second after any small land, uploads share about one entry
in flight, of at most 256 objects, instead of 4 MiB, and each upload is limited to 32 MiB/s.
