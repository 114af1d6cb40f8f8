package dev.piton.search.index;

import java.io.IOException;

/** Reads a range of words of a {@link PagedFile} as a stream of bits. Not thread-safe. */
final class BitReader {
  private static final int BUFFER_WORDS = PagedFile.BUFFER_PAGE_COUNT * PagedFile.PAGE_WORDS;

  private final PagedFile.Reader reader;
  private final PagedFile file;
  private final long endOffset;
  private long nextOffset;
  private long[] words = {};
  private int wordIndex;
  private long pendingBits;
  private int pendingCount;

  BitReader(PagedFile.Reader reader, PagedFile file, long offset, long endOffset) {
    this.reader = reader;
    this.file = file;
    this.nextOffset = offset;
    this.endOffset = endOffset;
  }

  /** {@code count} is from 1 to 64. */
  long readBits(int count) throws IOException {
    long bits = pendingBits;
    if (count > pendingCount) {
      long word = readWord();
      bits |= word << pendingCount;
      pendingBits = (word >>> 1) >>> (count - pendingCount - 1);
      pendingCount += Long.SIZE;
    } else {
      pendingBits >>>= count;
    }
    pendingCount -= count;
    return bits & (-1L >>> (Long.SIZE - count));
  }

  private long readWord() throws IOException {
    if (wordIndex == words.length) {
      words =
          reader.readWords(file, nextOffset, (int) Math.min(BUFFER_WORDS, endOffset - nextOffset));
      nextOffset += words.length;
      wordIndex = 0;
    }
    return words[wordIndex++];
  }
}
