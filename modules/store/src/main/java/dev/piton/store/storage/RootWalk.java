package dev.piton.store.storage;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.TreeId;
import dev.piton.pack.ObjectDiff;
import dev.piton.pack.PackItem;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares the roots of main, for the trees and blobs that can be sealed.
 *
 * @param stepListener runs for each listed object, and may throw to end the walk
 */
record RootWalk(Storage storage, Runnable stepListener) {
  TreeId readRoot(long sequence) {
    return storage.getObjects().readChangeset(storage.getMain().readChangesetId(sequence)).root();
  }

  /** A changeset off main, and the log entry that stored it. */
  record OffMainChangeset(long index, ChangesetId id, Changeset changeset) {}

  Stream<OffMainChangeset> streamOffMain(SealedRange.Entries entries) {
    return streamOffMain(storage.getDatabase(), storage.getObjects(), entries);
  }

  static Stream<OffMainChangeset> streamOffMain(
      Database database, ObjectTable objects, SealedRange.Entries entries) {
    var range =
        new RecordStreams.KeyRange(
            Keys.DRAFT_PREFIX,
            Keys.encodeDraft(entries.afterIndex() + 1),
            Keys.encodeDraft(entries.throughIndex() + 1));
    return RecordStreams.streamRecords(database, Column.MAIN, range)
        .map(record -> {
          ChangesetId id = new Decoder(record.value()).readChangesetId();
          return new OffMainChangeset(
              Keys.decodeNumber(record.key()), id, objects.readChangeset(id));
        });
  }

  /** Lists the objects of {@code target} that {@code base} lacks at the same path. */
  void listObjects(TreeId base, TreeId target, long sequence, Consumer<PackItem> sink) {
    ObjectDiff.listObjects(
        storage.getObjects()::readObject,
        base,
        target,
        sequence,
        item -> {
          stepListener.run();
          if (RangeWriter.SEALED_KINDS.contains(item.id().kind())) {
            sink.accept(item);
          }
        });
  }

  /** Returns a test for those objects. A false positive only keeps an object loose. */
  Predicate<ObjectId> collectPrefixes(TreeId base, TreeId target) {
    DigestFilter filter = new DigestFilter(DigestFilter.DEFAULT_MAX_BYTES);
    listObjects(base, target, 0, item -> filter.addObject(item.id()));
    return filter.toPredicate();
  }
}
