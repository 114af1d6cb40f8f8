# Storage layout and derived trees

## Problem

Each land creates about ten trees, most of which the next land replaces. They are two thirds of the bytes that a store
writes, and every one must stay readable by its id.

## Options

Both alternatives are built, behind system properties, in the commit "Try trees in the log and rebuilding intermediate
trees", which the next commit reverts. `LandBenchmark`, 256 writers, batches of about 75 lands, one run each. The machine
was shared, at a load average of 90 to 100, so the bytes are reliable, the read times only in order of magnitude, and the
land rates (1,584 to 1,858 a second) not at all.

| Option | Log bytes per land | Database bytes per land | Read of an old root |
|---|---|---|---|
| Derived on each replica, stored whole (chosen) | 1,078 | 4,900 | 0.09 ms |
| Carried in the log | 4,020 | 4,892 | 0.07 ms |
| Only a batch's last trees stored, the others rebuilt | 1,077 | 3,146 | 9.3 ms |

- Carrying trees saves a follower about 40 µs of CPU per land, but the leader's sequencer does the same work and is the
  limit either way. It makes the log 3.7 times as large, loses the check of the root id, and needs a second mechanism for
  large changes.
- Rebuilding saves 36% of the disk, less than expected: only the top levels are shared within a batch, and every tree
  still needs a record that maps its id to its batch. At 50 lands a second a batch is one land, and it saves nothing.

At 4.8 KB per single-file land, 40,000 lands a day add 0.2 GB a day, plus their content beyond 1 KB.

[land-rate.md](land-rate.md#trade-offs) has the land rates of all three on a quiet machine.

## Layout

- No write-ahead log: the Raft log already is one. RocksDB's atomic flush keeps the column families consistent with
  the applied index.
- Objects have random keys and never change, so their values are in blob files, and compaction moves keys only.
- History keys are plain paths, which keeps a large change's inserts sorted and lets prefixes compress. The rule also
  asks whether an ancestor was touched as a *file*. Scanning a busy directory's records for that would grow with the
  base's age, so the last file touch of each path is a separate record behind a Bloom filter.
- Trees that a batch replaced are evicted from the parsed-tree cache 32 batches later. A frequency-based cache would
  otherwise favor them over the new ones. By itself this halves the p99 of a read of main at full load
  ([land-rate.md](land-rate.md#rate)).
- A corrupt object discards the whole replica, which then recovers from a snapshot. Repairing one object from a peer
  would be cheaper, but would not cover the indexes, and one mechanism is easier to trust. A root mismatch is not treated
  as corruption: a deterministic bug must not make every replica discard its data.
