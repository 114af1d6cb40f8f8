package dev.piton.cache.objects;

import dev.piton.model.BlobId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of the blobs that a host verified last, so that the job that missed them does not
 * decompress them again. Thread-safe.
 */
public final class DecodedBlobs {
  /**
   * The size of an average checkout. More content would survive young collections, which then take
   * longer.
   */
  private static final int MAX_BYTES = 2 << 20;

  private static final int ENTRY_BYTES = 128;

  private final SequencedMap<ObjectId, byte[]> contents = new LinkedHashMap<>();
  private int sizeBytes;

  /** Equivalent to {@link CachedObject#verify}. */
  public CachedObject verifyObject(StoredObject object) {
    if (!(object.id() instanceof BlobId)) {
      return CachedObject.verify(object);
    }
    addContent(object.id(), object.decode());
    return new CachedObject(object, null);
  }

  private synchronized void addContent(ObjectId id, byte[] content) {
    if (contents.putIfAbsent(id, content) == null) {
      sizeBytes += ENTRY_BYTES + content.length;
    }
    while (sizeBytes > MAX_BYTES) {
      takeContent(contents.firstEntry().getKey());
    }
  }

  /** Removes the content, so that the caller owns the array. */
  public synchronized byte @Nullable [] takeContent(ObjectId id) {
    byte[] content = contents.remove(id);
    if (content != null) {
      sizeBytes -= ENTRY_BYTES + content.length;
    }
    return content;
  }
}
