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

## What is not solved

Only preparation runs beside small lands. Editing the trees in the sequencer and writing the history at apply are
serial, and stall small lands for about 7 µs per file. Precomputing the trees on the request's thread and grafting them
would remove the first part on the leader. The second needs history records that do not contain the sequence, so that
they can be staged, which is a change of format.

## A failure found on the way

A legal path of 2,000 components overflowed the stack in the recursive tree editor, in some runs only, since frame sizes
depend on the JIT. On the apply thread that would have stopped a replica at every replay. The editor is now iterative.
The same path made 4 MB of history keys, so keys now hold the digest of a path above 255 bytes.
