package dev.piton.search.index;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of 64-bit words, in pages that each end with a checksum. It is read by system
 * calls and not mapped, since a page fault on a slow disk would hold up every safepoint.
 * Thread-safe, but an interrupt of a reading thread closes the file.
 */
final class PagedFile implements AutoCloseable {
  static final int PAGE_BYTES = 4096;
  static final int PAGE_WORDS = PAGE_BYTES / Long.BYTES - 1;
  static final int BUFFER_PAGE_COUNT = 32;

  private final Path path;
  private final long id;
  private final FileChannel channel;

  PagedFile(Path path, long id) throws IOException {
    this.path = path;
    this.id = id;
    channel = FileChannel.open(path);
  }

  static long getSizeBytes(long wordCount) {
    return Math.ceilDiv(wordCount, PAGE_WORDS) * PAGE_BYTES;
  }

  /** It also covers the file and the page's index, so that a misplaced page fails. */
  static long computeChecksum(ByteBuffer buffer, int offset, long id, long pageIndex) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), buffer.arrayOffset() + offset, PAGE_WORDS * Long.BYTES);
    return checksum.getValue() ^ id ^ pageIndex << 32;
  }

  static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocate(BUFFER_PAGE_COUNT * PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Keeps the pages of its last read. Not thread-safe. */
  static final class Reader {
    private final ByteBuffer buffer = allocateBuffer();
    private @Nullable PagedFile loadedFile;
    private long firstPage;
    private long endPage;

    long[] readWords(PagedFile file, long offset, int count) throws IOException {
      long[] words = new long[count];
      long lastPage = (offset + count - 1) / PAGE_WORDS;
      for (int index = 0; index < count; ) {
        long page = (offset + index) / PAGE_WORDS;
        if (!file.equals(loadedFile) || page < firstPage || page >= endPage) {
          loadPages(file, page, (int) Math.min(BUFFER_PAGE_COUNT, lastPage - page + 1));
        }
        int wordInPage = (int) ((offset + index) % PAGE_WORDS);
        int copyCount = Math.min(count - index, PAGE_WORDS - wordInPage);
        buffer
            .clear()
            .asLongBuffer()
            .get((int) (page - firstPage) * (PAGE_WORDS + 1) + wordInPage, words, index, copyCount);
        index += copyCount;
      }
      return words;
    }

    private void loadPages(PagedFile file, long page, int pageCount) throws IOException {
      loadedFile = null;
      buffer.clear().limit(pageCount * PAGE_BYTES);
      while (buffer.hasRemaining()) {
        if (file.channel.read(buffer, page * PAGE_BYTES + buffer.position()) < 0) {
          throw new EOFException("file=" + file.path + " ends before page=" + (page + pageCount));
        }
      }
      for (int index = 0; index < pageCount; index++) {
        long expected = buffer.getLong((index + 1) * PAGE_BYTES - Long.BYTES);
        if (computeChecksum(buffer, index * PAGE_BYTES, file.id, page + index) != expected) {
          throw new IOException(
              "the checksum of page="
                  + (page + index)
                  + " in file="
                  + file.path
                  + " does not match");
        }
      }
      loadedFile = file;
      firstPage = page;
      endPage = page + pageCount;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
