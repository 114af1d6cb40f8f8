package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a verification that depend on where an object rests. Reading sealed blobs in the
 * order of main would decode a frame for each, so a full verification scans the packs first and
 * keeps the sizes. Any other looks only into their indexes. Thread-safe.
 */
final class ContentChecks {
  /** Unused otherwise in the expected database. */
  private static final Column SIZE_COLUMN = Column.BLAME;

  private final ObjectTable objects;
  private final SealedObjects sealed;
  private final @Nullable Storage sizes;

  /**
   * @param sizes receives the result of {@link #scanSet}; null unless every local set is scanned
   */
  ContentChecks(Storage actual, @Nullable Storage sizes) {
    this.objects = actual.getObjects();
    this.sealed = actual.getSealed();
    this.sizes = sizes;
  }

  /** Verifies every object of {@code set}, and runs {@code listener} for each. */
  void scanSet(SealedRange.SetFiles set, Runnable listener) {
    WriteBuffer buffer = requireNonNull(sizes).createBuffer();
    try {
      sealed
          .getCatalog()
          .getLocalSets()
          .openSet(set)
          .verifyObjects((id, sizeBytes) -> {
            buffer.addRecord(
                SIZE_COLUMN, id.toKey(), new Encoder().writeVarint(sizeBytes).toByteArray());
            buffer.spillIfLarge();
            listener.run();
          });
    } catch (IOException e) {
      throw PitonException.unavailable(e.toString(), e);
    } finally {
      buffer.writeRecords();
    }
  }

  /** Throws unless the object exists. Returns its size, unless that would take a frame's read. */
  OptionalLong requireObject(ObjectId id) {
    byte[] loose = objects.findLoose(id);
    return loose != null
        ? OptionalLong.of(new StoredObject(id, loose).getSizeBytes())
        : requireSealed(id);
  }

  OptionalLong requireSealed(ObjectId id) {
    byte[] size = sizes == null ? null : sizes.getDatabase().readValue(SIZE_COLUMN, id.toKey());
    if (sizes == null ? !sealed.mayHaveObject(id) : size == null && !sealed.mayBeEvicted(id)) {
      throw PitonException.notFound(id.describe() + " does not exist");
    }
    return size == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(size).readVarint());
  }

  /** Checks existence and size. The scans of the objects and the packs hash each content, once. */
  void verifyBlob(BlobRef blob) {
    long sizeBytes =
        blob.manifest() == null
            ? requireObject(blob.id()).orElse(blob.sizeBytes())
            : Manifest.decode(objects.readObject(blob.manifest())).sizeBytes();
    Findings.requireEqual(blob.id().describe() + " has size_bytes", sizeBytes, blob.sizeBytes());
  }

  /** Returns whether the verification reads the content of every chunk of {@code manifest}. */
  boolean readsAllChunks(Manifest manifest) {
    return manifest.chunks().stream()
        .noneMatch(sizes != null ? sealed::mayBeEvicted : sealed::mayHaveObject);
  }
}
