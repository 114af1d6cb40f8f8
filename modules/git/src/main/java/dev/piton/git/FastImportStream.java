package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.util.io.CountingOutputStream;

/**
 * Writes text and blob content in order, fetching the small blobs of many commits in one round
 * trip. Not thread-safe.
 */
final class FastImportStream {
  private static final int MAX_PENDING_BLOB_COUNT = 4096;
  private static final long MAX_PENDING_BYTES = 32 << 20;

  private final Repository repository;
  private final OutputStream output;
  private final ByteArrayOutputStream trailingText = new ByteArrayOutputStream();
  private final List<PendingBlob> pendingBlobs = new ArrayList<>();
  private long pendingBytes;

  private record PendingBlob(byte[] precedingText, BlobId id) {}

  FastImportStream(Repository repository, OutputStream output) {
    this.repository = repository;
    this.output = output;
  }

  void writeText(String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    trailingText.writeBytes(bytes);
    addPendingBytes(bytes.length);
  }

  /** Starts a commit that no ref will reach. It precedes the first commit of main. */
  void startUnreachableCommit(String message) throws IOException {
    writeText("commit refs/heads/main\ncommitter Piton <> 0 +0000\n");
    writeData(message);
  }

  void finishUnreachableCommit() throws IOException {
    writeText("\nreset refs/heads/main\n\n");
  }

  /** Writes a {@code data} command. */
  void writeData(String text) throws IOException {
    writeText("data " + text.getBytes(UTF_8).length + "\n" + text + "\n");
  }

  /** Writes a {@code data} command. */
  void writeData(BlobRef blob) throws IOException {
    writeText("data " + blob.sizeBytes() + "\n");
    if (blob.manifest() == null) {
      pendingBlobs.add(new PendingBlob(trailingText.toByteArray(), blob.id()));
      trailingText.reset();
      addPendingBytes(blob.sizeBytes());
    } else {
      flush();
      copyLargeBlob(blob);
    }
    writeText("\n");
  }

  void flush() throws IOException {
    List<BlobId> ids = pendingBlobs.stream().map(PendingBlob::id).toList();
    // Read whole before the first write, so that a slow consumer does not stall the connection.
    List<StoredObject> objects = Retries.sendRequest(() -> repository.readObjects(ids));
    for (int index = 0; index < ids.size(); index++) {
      output.write(pendingBlobs.get(index).precedingText());
      output.write(objects.get(index).decode());
    }
    trailingText.writeTo(output);
    trailingText.reset();
    pendingBlobs.clear();
    pendingBytes = 0;
  }

  /** A retry continues after the bytes that have been written. */
  private void copyLargeBlob(BlobRef blob) throws IOException {
    CountingOutputStream counter = new CountingOutputStream(output);
    Retries.sendRequest(() -> {
      Blobs.copyRange(
          repository, blob, counter.getCount(), blob.sizeBytes() - counter.getCount(), counter);
      return counter;
    });
  }

  private void addPendingBytes(long sizeBytes) throws IOException {
    pendingBytes += sizeBytes;
    if (pendingBytes >= MAX_PENDING_BYTES || pendingBlobs.size() >= MAX_PENDING_BLOB_COUNT) {
      flush();
    }
  }
}
