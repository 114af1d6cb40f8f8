package dev.piton.server.change;

import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The decoded content of one file. It grows in segments, so that a large file is never copied and
 * needs no contiguous memory. Not thread-safe.
 */
final class ContentBuffer extends OutputStream {
  private static final int SEGMENT_BYTES = 128 << 10;

  private final List<byte[]> fullSegments = new ArrayList<>();
  private final ByteArrayOutputStream lastSegment = new ByteArrayOutputStream();
  private long sizeBytes;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    lastSegment.write(bytes, offset, length);
    sizeBytes += length;
    if (lastSegment.size() >= SEGMENT_BYTES) {
      fullSegments.add(lastSegment.toByteArray());
      lastSegment.reset();
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  byte[] toByteArray() {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
    getSegments().forEach(bytes::put);
    return bytes.array();
  }

  BlobId computeId() {
    MessageDigest hasher = Digest.createHasher();
    getSegments().forEach(hasher::update);
    return new BlobId(Digest.fromBytes(hasher.digest(), 0));
  }

  InputStream openStream() {
    return new SequenceInputStream(
        Collections.enumeration(getSegments().map(ByteArrayInputStream::new).toList()));
  }

  private Stream<byte[]> getSegments() {
    return Stream.concat(fullSegments.stream(), Stream.of(lastSegment.toByteArray()));
  }
}
