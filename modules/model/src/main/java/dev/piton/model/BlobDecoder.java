package dev.piton.model;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes the verified blobs of a fetch into one buffer. Copying each out of its frame and into an
 * array of its own allocates over twice as much, partly in arrays that start a marking cycle. Not
 * thread-safe.
 */
public final class BlobDecoder {
  /** Gets a blob's content, which is valid only during the call. */
  @FunctionalInterface
  public interface ContentSink {
    void acceptContent(byte[] content, int length, boolean wasCompressed) throws IOException;
  }

  private byte[] buffer = {};

  /**
   * Passes the content of each of {@code ids} to {@code sink}.
   *
   * @param fetch sends exactly those objects, in order
   */
  public void decodeBlobs(
      List<BlobId> ids, Consumer<Consumer<StoredObject>> fetch, ContentSink sink) {
    Iterator<BlobId> expected = ids.iterator();
    fetch.accept(
        new ObjectFrames.Sink() {
          @Override
          public void accept(StoredObject object) {
            checkNext(object.id());
            decodeBlob(object.encoded(), 0, object.encoded().length, sink);
          }

          @Override
          public void acceptFrames(byte[] frames, int length) {
            for (int offset = 0; offset < length; offset = ObjectFrames.findEnd(frames, offset)) {
              checkNext(ObjectId.fromKey(frames, offset));
              decodeBlob(
                  frames,
                  offset + ObjectFrames.HEADER_BYTES,
                  ObjectFrames.findEnd(frames, offset),
                  sink);
            }
          }

          private void checkNext(ObjectId id) {
            Decoder.check(
                expected.hasNext() && expected.next().equals(id),
                "a fetch has an unexpected object");
          }
        });
    Decoder.check(!expected.hasNext(), "a fetch lacks an object");
  }

  private void decodeBlob(byte[] bytes, int offset, int end, ContentSink sink) {
    int sizeBytes = StoredObject.readSize(bytes, offset);
    Decoder.check(sizeBytes <= Limits.MAX_OBJECT_BYTES, "an object's stated size exceeds 1 MiB");
    if (sizeBytes > buffer.length) {
      buffer = new byte[Math.min(2 * sizeBytes, Limits.MAX_OBJECT_BYTES)];
    }
    boolean wasCompressed = StoredObject.decodeInto(bytes, offset, end, buffer, 0);
    try {
      sink.acceptContent(buffer, sizeBytes, wasCompressed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
