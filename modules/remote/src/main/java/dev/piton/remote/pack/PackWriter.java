package dev.piton.remote.pack;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piton.model.Limits;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.Adler32;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Writes a pack of version 2. Each object's content is written to this stream, between {@link
 * #beginObject} and {@link #endObject}. Not thread-safe.
 */
final class PackWriter extends OutputStream {
  /** One packet of the side band. */
  private static final int BUFFER_BYTES = 65_515;

  private static final int MAX_STORED_BLOCK_BYTES = 0xffff;
  private static final int REF_DELTA = 7;
  private static final int MAX_HEADER_BYTES = 16;

  private final OutputStream output;
  private final MessageDigest hasher = GitId.createHasher();
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final Adler32 checksum = new Adler32();
  private final @Nullable Deflater deflater;
  private long remainingCount;
  private long remainingBytes;
  private @Nullable Deflater objectDeflater;

  /** Without {@code compresses}, zlib's stored blocks take a twentieth of the CPU time. */
  PackWriter(OutputStream output, long objectCount, boolean compresses) {
    Limits.checkLimit("pack object count", objectCount, Integer.MAX_VALUE);
    this.output = output;
    this.remainingCount = objectCount;
    this.deflater = compresses ? new Deflater(Deflater.BEST_SPEED) : null;
    buffer.put("PACK".getBytes(US_ASCII)).putInt(2).putInt((int) objectCount);
  }

  void writeObject(GitType type, byte[] content, boolean isCompressible) throws IOException {
    beginObject(type, content.length, isCompressible);
    write(content, 0, content.length);
    endObject();
  }

  /** {@code base} may be anywhere in the pack. */
  void writeDelta(GitId base, byte[] delta, boolean isCompressible) throws IOException {
    beginEntry(REF_DELTA, delta.length, base, isCompressible);
    write(delta, 0, delta.length);
    endObject();
  }

  void beginObject(GitType type, long sizeBytes, boolean isCompressible) throws IOException {
    beginEntry(type.getCode(), sizeBytes, null, isCompressible);
  }

  private void beginEntry(
      int typeCode, long sizeBytes, @Nullable GitId base, boolean isCompressible)
      throws IOException {
    reserveBytes(MAX_HEADER_BYTES + GitId.SIZE_BYTES);
    int next = typeCode << 4 | (int) (sizeBytes & 0xf);
    for (long rest = sizeBytes >>> 4; rest != 0; rest >>>= 7) {
      buffer.put((byte) (next | 0x80));
      next = (int) (rest & 0x7f);
    }
    buffer.put((byte) next);
    if (base != null) {
      base.writeTo(buffer);
    }
    remainingCount--;
    remainingBytes = sizeBytes;
    objectDeflater = isCompressible ? deflater : null;
    if (objectDeflater != null) {
      objectDeflater.reset();
    } else {
      checksum.reset();
      buffer.putShort((short) 0x7801);
      if (sizeBytes == 0) {
        beginStoredBlock(0);
      }
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (objectDeflater != null) {
      remainingBytes -= length;
      objectDeflater.setInput(bytes, offset, length);
      while (!objectDeflater.needsInput()) {
        reserveBytes(1);
        objectDeflater.deflate(buffer);
      }
      return;
    }
    checksum.update(bytes, offset, length);
    for (int index = offset, end = offset + length; index < end; ) {
      int blockEnd = Math.min(end, index + MAX_STORED_BLOCK_BYTES);
      beginStoredBlock(blockEnd - index);
      while (index < blockEnd) {
        reserveBytes(1);
        int count = Math.min(blockEnd - index, buffer.remaining());
        buffer.put(bytes, index, count);
        index += count;
      }
    }
  }

  void endObject() throws IOException {
    if (remainingBytes != 0) {
      throw new IllegalStateException("an object ends with remainingBytes=" + remainingBytes);
    }
    if (objectDeflater == null) {
      reserveBytes(Integer.BYTES);
      buffer.putInt((int) checksum.getValue());
      return;
    }
    objectDeflater.finish();
    while (!objectDeflater.finished()) {
      reserveBytes(1);
      objectDeflater.deflate(buffer);
    }
  }

  void finishPack() throws IOException {
    if (remainingCount != 0) {
      throw new IllegalStateException("a pack ends with remainingCount=" + remainingCount);
    }
    sendBuffer();
    output.write(hasher.digest());
  }

  /** Frees the deflater, and leaves the output open. */
  @Override
  public void close() {
    if (deflater != null) {
      deflater.end();
    }
  }

  private void beginStoredBlock(int length) throws IOException {
    reserveBytes(MAX_HEADER_BYTES);
    remainingBytes -= length;
    buffer
        .put((byte) (remainingBytes == 0 ? 1 : 0))
        .putShort(Short.reverseBytes((short) length))
        .putShort(Short.reverseBytes((short) ~length));
  }

  private void reserveBytes(int count) throws IOException {
    if (buffer.remaining() < count) {
      sendBuffer();
    }
  }

  private void sendBuffer() throws IOException {
    hasher.update(buffer.array(), 0, buffer.position());
    output.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
