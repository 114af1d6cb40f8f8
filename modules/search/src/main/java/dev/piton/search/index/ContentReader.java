package dev.piton.search.index;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.query.text.Lines;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads objects in bulk, for work that returns none of their content. Thread-safe. */
@FunctionalInterface
public interface ContentReader {
  /** A batch of blobs should end at this uncompressed size, or at {@link #BATCH_COUNT} blobs. */
  int BATCH_BYTES = 1 << 20;

  int BATCH_COUNT = 128;

  /**
   * Returns the objects in the order of {@code ids}, with null for any that it cannot supply. It
   * may wait for a disk, and the calling thread must not be interrupted.
   */
  List<@Nullable StoredObject> readObjects(List<? extends ObjectId> ids);

  /** Receives the parts of a text in order, and returns false to skip the rest. */
  interface TextVisitor {
    boolean visitPart(byte[] part);
  }

  /**
   * Visits the content of {@code blob} unless it is binary. Returns false if an object is missing
   * or the visitor has stopped.
   *
   * @param firstObject the blob or its manifest
   */
  default boolean visitText(BlobRef blob, @Nullable StoredObject firstObject, TextVisitor visitor) {
    try {
      return firstObject != null && visitParts(blob, firstObject, visitor);
    } catch (CorruptDataException _) {
      return false;
    }
  }

  private boolean visitParts(BlobRef blob, StoredObject firstObject, TextVisitor visitor) {
    if (blob.manifest() == null) {
      byte[] content = firstObject.decode();
      return Lines.isBinary(content) || visitor.visitPart(content);
    }
    List<BlobId> chunks = Manifest.decode(firstObject).chunks();
    for (int index = 0; index < chunks.size(); index++) {
      StoredObject chunk = readObjects(List.of(chunks.get(index))).getFirst();
      byte[] content = chunk == null ? null : chunk.decode();
      if (content != null && index == 0 && Lines.isBinary(content)) {
        return true;
      } else if (content == null || !visitor.visitPart(content)) {
        return false;
      }
    }
    return true;
  }
}
