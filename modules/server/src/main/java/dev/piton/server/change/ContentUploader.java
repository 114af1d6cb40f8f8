package dev.piton.server.change;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.Limits;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first {@link #MAX_INLINE_BYTES} of a change's contents in the change, and uploads the
 * rest as blobs while the request is still arriving. No tier then holds or copies a large change
 * whole. Not thread-safe.
 */
final class ContentUploader {
  static final int MAX_INLINE_BYTES = 2 << 20;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int OBJECT_OVERHEAD_BYTES = 128;

  private final Repository repository;
  private final Caller caller;
  private List<StoredObject> batch = new ArrayList<>();
  private long batchBytes;
  private long inlineBytes;

  ContentUploader(Repository repository, Caller caller) {
    this.repository = repository;
    this.caller = caller;
  }

  /** An uploaded content is durable only after {@link #flushBatch}. */
  FileEdit.Content addContent(ContentBuffer content) {
    if (inlineBytes + content.getSizeBytes() <= MAX_INLINE_BYTES) {
      inlineBytes += content.getSizeBytes();
      return new FileEdit.Inline(content.toByteArray());
    }
    if (content.getSizeBytes() > Limits.MAX_OBJECT_BYTES) {
      return new FileEdit.Uploaded(
          repository.putBlob(caller, content.computeId(), content.openStream()).id());
    }
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, content.toByteArray());
    batch.add(blob);
    batchBytes += blob.encoded().length + OBJECT_OVERHEAD_BYTES;
    if (batchBytes >= BATCH_BYTES) {
      flushBatch();
    }
    return new FileEdit.Uploaded((BlobId) blob.id());
  }

  void flushBatch() {
    if (!batch.isEmpty()) {
      repository.putObjects(caller, batch);
      batch = new ArrayList<>();
      batchBytes = 0;
    }
  }
}
