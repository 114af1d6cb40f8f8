package dev.piton.client.protocol;

import dev.piton.api.BlobUploads;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobId;
import dev.piton.model.BlobWriter;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the first 1 MiB of a change's contents in the change, and uploads the rest ahead of it, so
 * that no request, and no node's buffer, grows with the content. On a node, the progress of these
 * uploads restarts the request's deadline, as that of its body does. Not thread-safe.
 */
public final class ContentUploader {
  private static final int MAX_INLINE_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 4 << 20;

  private final Repository repository;
  private final Caller caller;
  private final RequestContext context = RequestContext.getCurrent();
  private List<StoredObject> batch = new ArrayList<>();
  private long batchBytes;
  private long inlineBytes;

  public ContentUploader(Repository repository, Caller caller) {
    this.repository = repository;
    this.caller = caller;
  }

  /** Returns an equivalent change with little inline content. */
  public static Change uploadContent(Repository repository, Caller caller, Change change) {
    ContentUploader uploader = new ContentUploader(repository, caller);
    List<FileEdit> files = new ArrayList<>(change.files().size());
    boolean hasUploads = false;
    for (FileEdit edit : change.files()) {
      if (edit instanceof FileEdit.Write write
          && write.content() instanceof FileEdit.Inline(byte[] bytes)
          && uploader.addContent(bytes) instanceof FileEdit.Uploaded uploaded) {
        files.add(new FileEdit.Write(write.path(), uploaded, write.mode(), write.copyFrom()));
        hasUploads = true;
      } else {
        files.add(edit);
      }
    }
    uploader.flushBatch();
    return hasUploads
        ? new Change(
            change.base(),
            change.author(),
            change.message(),
            files,
            change.requireUnchanged(),
            change.lineage())
        : change;
  }

  /** An uploaded content is durable only after {@link #flushBatch}. */
  public FileEdit.Content addContent(byte[] content) {
    if (content.length <= Digest.SIZE_BYTES) {
      // Its id would be longer.
      return new FileEdit.Inline(content);
    }
    if (inlineBytes + content.length <= MAX_INLINE_BYTES) {
      inlineBytes += content.length;
      return new FileEdit.Inline(content);
    }
    if (content.length > Limits.MAX_OBJECT_BYTES) {
      return uploadStream(
          new BlobId(Digest.compute(content)), () -> new ByteArrayInputStream(content));
    }
    BlobId id = BlobWriter.writeBlob(content, batch::add).id();
    batchBytes += ObjectId.KEY_BYTES + batch.getLast().encoded().length;
    if (batchBytes >= BATCH_BYTES) {
      flushBatch();
    }
    return new FileEdit.Uploaded(id);
  }

  /** Uploads a content at once, without holding it. */
  public FileEdit.Content uploadStream(BlobId id, Supplier<InputStream> content) {
    Supplier<InputStream> reportingContent =
        () ->
            new FilterInputStream(content.get()) {
              @Override
              public int read(byte[] bytes, int offset, int length) throws IOException {
                context.restartDeadline();
                return in.read(bytes, offset, length);
              }
            };
    BlobId storedId = BlobUploads.putBlob(repository, caller, id, reportingContent).id();
    context.restartDeadline();
    return new FileEdit.Uploaded(storedId);
  }

  public void flushBatch() {
    if (!batch.isEmpty()) {
      repository.putObjects(caller, batch);
      context.restartDeadline();
      batch = new ArrayList<>();
      batchBytes = 0;
    }
  }
}
