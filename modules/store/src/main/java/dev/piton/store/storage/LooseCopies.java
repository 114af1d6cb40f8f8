package dev.piton.store.storage;

import dev.piton.model.BlobId;
import dev.piton.model.ErrorCode;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass that copies sealed blobs back into RocksDB. A record lists each copy that main does not
 * need, so that a later pass can delete it. Not thread-safe.
 */
final class LooseCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(LooseCopies.class);

  /** After so many failed reads, the pass takes the bucket for unreachable. */
  private static final int MAX_FAILURE_COUNT = 3;

  private static final byte[] NO_BYTES = {};

  private final Storage storage;
  private final Database database;
  private final RootWalk walk;

  /** The first 8 bytes of the digest of each listed copy that is in use. */
  private final Set<Long> usedPrefixes = new HashSet<>();

  private long copiedBytes;
  private int failureCount;

  LooseCopies(Storage storage, RootWalk walk) {
    this.storage = storage;
    this.database = storage.getDatabase();
    this.walk = walk;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /**
   * Copies the blobs that {@code target} has and {@code base} lacks, until the pass has copied
   * {@code maxBytes}. Returns whether all are loose.
   */
  boolean copyBlobs(TreeId base, TreeId target, long maxBytes, boolean isMain) {
    WriteBuffer buffer = storage.createBuffer();
    AtomicBoolean isComplete = new AtomicBoolean(true);
    walk.listObjects(
        base,
        target,
        0,
        item -> {
          if (item.id() instanceof BlobId id && !copyBlob(buffer, id, maxBytes, isMain)) {
            isComplete.set(false);
          }
        });
    buffer.writeRecords();
    return isComplete.get();
  }

  private boolean copyBlob(WriteBuffer buffer, BlobId id, long maxBytes, boolean isMain) {
    if (storage.getObjects().findLoose(id) != null) {
      markUsed(id);
      return true;
    }
    if (copiedBytes >= maxBytes
        || (failureCount >= MAX_FAILURE_COUNT && storage.getSealed().mayBeEvicted(id))) {
      return false;
    }
    StoredObject object;
    try {
      object = storage.getObjects().readObject(id);
    } catch (PitonException e) {
      recordFailure(e);
      return false;
    }
    if (!isMain) {
      buffer.addRecord(Column.MAIN, Keys.encodeLooseCopy(id), NO_BYTES);
      usedPrefixes.add(id.digest().word0());
    }
    new ObjectStore(database).addObject(buffer, object);
    copiedBytes += object.encoded().length;
    buffer.spillIfLarge();
    return true;
  }

  private void markUsed(ObjectId id) {
    if (database.readValue(Column.MAIN, Keys.encodeLooseCopy(id)) != null) {
      usedPrefixes.add(id.digest().word0());
    }
  }

  private void recordFailure(PitonException failure) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE) {
      throw failure;
    }
    if (failureCount++ == 0) {
      LOGGER.warn("content that is in use stays in the bucket: {}", failure.getMessage());
    }
  }

  private Stream<ObjectId> streamUnusedCopies() {
    return RecordStreams.streamRecords(database, Column.MAIN, Keys.LOOSE_COPY_PREFIX)
        .map(record -> ObjectId.fromKey(record.key(), Keys.LOOSE_COPY_PREFIX.length))
        .filter(id -> !usedPrefixes.contains(id.digest().word0()));
  }

  /**
   * Deletes the listed copies that this pass has not met, unless main has had them from the last
   * sealed sequence through {@code tipSequence}. Returns whether it deleted any.
   */
  boolean deleteUnusedCopies(long tipSequence) {
    if (streamUnusedCopies().findAny().isEmpty()) {
      return false;
    }
    SealedObjects sealed = storage.getSealed();
    PackCatalog catalog = sealed.getCatalog();
    WriteBuffer unlisting = storage.createBuffer();
    TreeId base = Tree.EMPTY_ID;
    for (long sequence = catalog.getSealedSequence(); sequence <= tipSequence; sequence++) {
      TreeId root = walk.readRoot(sequence);
      walk.listObjects(
          base,
          root,
          0,
          item -> {
            byte[] key = Keys.encodeLooseCopy(item.id());
            if (database.readValue(Column.MAIN, key) != null) {
              unlisting.deleteRecord(Column.MAIN, key); // Sealing deletes it once it is replaced.
              unlisting.spillIfLarge();
            }
          });
      base = root;
    }
    unlisting.writeRecords();
    WriteBuffer buffer = storage.createBuffer();
    boolean hasDeleted = false;
    for (Iterator<ObjectId> ids = streamUnusedCopies().iterator();
        ids.hasNext() && failureCount < MAX_FAILURE_COUNT; ) {
      ObjectId id = ids.next();
      walk.stepListener().run();
      try {
        // After a repair, or after damage in the bucket, the loose copy may be the only one.
        if (sealed.findObject(catalog, id) != null) {
          storage.getObjects().deleteObject(buffer, id);
          hasDeleted = true;
        }
        buffer.deleteRecord(Column.MAIN, Keys.encodeLooseCopy(id));
      } catch (PitonException e) {
        recordFailure(e);
      }
      if (buffer.isLarge()) {
        sealed.runIfCurrent(catalog, buffer::writeRecords);
      }
    }
    sealed.runIfCurrent(catalog, buffer::writeRecords);
    return hasDeleted;
  }
}
