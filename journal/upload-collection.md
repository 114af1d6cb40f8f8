# Collecting uploads that nothing refers to

## Problem

An upload is kept 7 days and may then go. A land looks its blobs up while it is prepared, on the request's thread, and
commits later. A deletion between the two would leave main pointing at nothing, for good. The stores also had no way to
tell whether anything refers to a blob, and the land path must not pay for one.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Reference counts, or clearing the upload record when a land is applied | One or two lookups for each file on the apply thread of every replica; millions in an import |
| A RocksDB compaction filter | Runs at another time on each replica, so their states differ |
| Scan all history for each batch of candidates | The cost grows with history, and every imported blob stays a candidate |
| Hide after 7 days, delete a day later | Safe only if no leader is ever paused for a day and then elected again |
| Pins in the leader's memory | They do not cover a collection by another leader between two terms of this one |
| A lazy index of references, and two conditions in the state machine | Chosen |

## Design

The leader derives the set of referenced objects in the background, from a cursor, and only when an upload has expired.
The set is local and only grows, so a stale copy from a snapshot merely needs catching up.

- A collection names the applied index from which it was chosen, and does nothing if any entry came between. That covers
  lands, drafts and repeated uploads with one comparison. The price is that it needs a gap between writes, so a cluster
  that is saturated collects nothing until the load drops. An entry has at most 4,096 ids to keep the gap short.
- A land or a draft carries the number of collections that it saw before its first lookup, and does nothing if that
  number has changed. The land path pays one volatile read, one varint in the entry and one comparison. I did not
  measure that.

## Cases found while designing

- A large blob's chunks are uploaded before its manifest, so they expire first. `findBlob` would then accept a blob with
  missing chunks. Copying the manifest's time to the chunks fails if a later leader's clock is behind. Each chunk now has a
  link to each manifest that lists it, and is never collected while one exists.
- A chunk can be collected while its own blob is still being uploaded. The entry with the manifest checks its chunks.
- Content that landed inline can be uploaded later, which gives it an upload record. So the index holds every reference,
  not only those that had a record when they were indexed.
- A snapshot that replaces the database between the index's records and its cursor would leave a gap. Indexing one
  changeset excludes a snapshot's load.
- Deleting a key frees nothing while its blob file holds another object. RocksDB's blob collection copies old files in
  every compaction, which would also defeat incremental backups, so it is on only while a quarter is garbage.

## Tests

`UploadCollectionModelTest` compares two replicas with a naive model after each random step. To learn whether the tests
can fail, I removed guards:

| Removed | Result |
|---|---|
| All four conditions of the state machine | 4 of the 5 race tests fail |
| Only the condition on lands | The model test **passed**: its racing land rarely named a blob that was garbage. It now uploads that blob first, and fails |
| The chunk links | The model test **passed** here too, since it rarely landed an uploaded large blob. It now does, and fails |
| The list of drafts | The model test fails |

The schedule itself was checked once with three real stores, restarted under `libfaketime` 8 days ahead. The first pass
deleted a small blob and a manifest, the next one the three chunks, and a landed blob of the same age stayed on all three.
