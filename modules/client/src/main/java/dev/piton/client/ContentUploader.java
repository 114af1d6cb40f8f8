package dev.piton.client;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobWriter;
import dev.piton.model.Digest;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Uploads a large change's inline content ahead of it, so that no request, and no node's buffer,
 * grows with the content.
 */
final class ContentUploader {
  private static final int MAX_INLINE_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 4 << 20;

  private ContentUploader() {}

  /** Returns an equivalent change with little inline content. */
  static Change uploadContent(Repository repository, Caller caller, Change change) {
    long inlineBytes = 0;
    for (FileEdit edit : change.files()) {
      inlineBytes +=
          edit instanceof FileEdit.Write write && write.content() instanceof FileEdit.Inline inline
              ? inline.bytes().length
              : 0;
    }
    if (inlineBytes <= MAX_INLINE_BYTES) {
      return change;
    }
    List<FileEdit> files = new ArrayList<>(change.files().size());
    List<StoredObject> batch = new ArrayList<>();
    long batchBytes = 0;
    for (FileEdit edit : change.files()) {
      // Content no longer than an id stays inline.
      if (!(edit instanceof FileEdit.Write write
              && write.content() instanceof FileEdit.Inline(byte[] content))
          || content.length <= Digest.SIZE_BYTES) {
        files.add(edit);
        continue;
      }
      BlobId id;
      if (content.length > Manifest.CHUNK_BYTES) {
        id =
            repository
                .putBlob(
                    caller, new BlobId(Digest.compute(content)), new ByteArrayInputStream(content))
                .id();
      } else {
        id = BlobWriter.writeBlob(content, batch::add).id();
        batchBytes += ObjectId.KEY_BYTES + batch.getLast().encoded().length;
      }
      files.add(
          new FileEdit.Write(
              write.path(), new FileEdit.Uploaded(id), write.mode(), write.copyFrom()));
      if (batchBytes >= BATCH_BYTES) {
        repository.putObjects(caller, batch);
        batch = new ArrayList<>();
        batchBytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      repository.putObjects(caller, batch);
    }
    return new Change(
        change.base(), change.author(), change.message(), files, change.requireUnchanged());
  }
}
