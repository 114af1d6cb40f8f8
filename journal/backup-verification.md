# Verifying a backup before it replaces another

## Problem

Most of history is never read, so a store can hold damage without noticing. A backup copied the damaged file with a valid
SHA-256 and deleted the good one. A store that had lost its disk likewise replaced the backup with an empty repository of the same epoch.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Keep two generations | The second run replaces the good one |
| RocksDB's checksums only | Cheaper, but misses a record that is absent or was wrong when written |
| Verify on the store before streaming | Loads a serving store, needs progress messages in the protocol, and checks other bytes than those stored |
| Verify the received files in the command | Chosen. No protocol change, and `backup --verify` gets the same check |

The verifier opens the database for writing, so it runs on symlinks to the immutable files and on copies of the others.

The cost is that of a [store's verification](store-verification.md), 30 s for 305 MB when it was measured, on every run. An
incremental backup therefore saves the transfer but little time. Checking only the changesets since the previous backup would
miss old records in files that compaction has rewritten.

A first backup with damage is stored, and the command fails: from a single store it may be the only other copy.
