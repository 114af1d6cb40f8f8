package dev.piton.search.index;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a {@link PagedFile} as a stream of bits, the lowest first. It does not sync. Not
 * thread-safe.
 */
final class BitWriter implements AutoCloseable {
  private final ByteBuffer buffer = PagedFile.allocateBuffer();
  private final OutputStream output;
  private final long id;
  private final Runnable pacer;
  private long pageCount;
  private long pendingBits;
  private int pendingCount;

  /** {@code pacer} runs after each write to the file. */
  BitWriter(Path path, long id, Runnable pacer) throws IOException {
    output = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW);
    this.id = id;
    this.pacer = pacer;
  }

  /** {@code bits} has no set bit above the lowest {@code count}. */
  void writeBits(long bits, int count) throws IOException {
    pendingBits |= bits << pendingCount;
    if (pendingCount + count >= Long.SIZE) {
      writeWord(pendingBits);
      pendingBits = pendingCount == 0 ? 0 : bits >>> (Long.SIZE - pendingCount);
    }
    pendingCount = (pendingCount + count) % Long.SIZE;
  }

  void writeLong(long value) throws IOException {
    writeBits(value, Long.SIZE);
  }

  void writeInt(int value) throws IOException {
    writeBits(Integer.toUnsignedLong(value), Integer.SIZE);
  }

  void alignToWord() throws IOException {
    writeBits(0, -pendingCount & (Long.SIZE - 1));
  }

  private void writeWord(long word) throws IOException {
    buffer.putLong(word);
    if ((buffer.position() + Long.BYTES) % PagedFile.PAGE_BYTES == 0) {
      buffer.putLong(
          PagedFile.computeChecksum(
              buffer, buffer.position() + Long.BYTES - PagedFile.PAGE_BYTES, id, pageCount++));
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  private void flushBuffer() throws IOException {
    output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
    buffer.clear();
    pacer.run();
  }

  void finishFile() throws IOException {
    alignToWord();
    while (buffer.position() % PagedFile.PAGE_BYTES != 0) {
      writeWord(0);
    }
    flushBuffer();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
