package dev.piton.search.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One open file of the index, in the format of {@link SegmentHeader}. Immutable. */
record Segment(long id, Path path, SegmentHeader header, PagedFile file, KeyTable keys) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})\\.segment");

  /** An even number, so that each block starts at a word. */
  private static final int BLOCK_EDGE_COUNT =
      2 * PagedFile.BUFFER_PAGE_COUNT * PagedFile.PAGE_WORDS;

  static Path getPath(Path directory, long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + ".segment");
  }

  static Segment open(Path path, Runnable pacer) throws IOException {
    Matcher name = FILE_NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      throw new IOException("file=" + path + " is no segment");
    }
    long id = HexFormat.fromHexDigitsToLong(name.group(1));
    PagedFile file = new PagedFile(path, id);
    try {
      PagedFile.Reader reader = new PagedFile.Reader();
      SegmentHeader header =
          SegmentHeader.parseWords(reader.readWords(file, 0, SegmentHeader.WORD_COUNT));
      if (Files.size(path) != header.getSizeBytes()) {
        throw new IOException(
            "file=" + path + " does not have size_bytes=" + header.getSizeBytes());
      }
      BitReader keys =
          new BitReader(reader, file, SegmentHeader.WORD_COUNT, header.getEdgeOffset());
      return new Segment(id, path, header, file, new KeyTable(keys, header.nodeCount(), pacer));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  int getEdgeBlockCount() {
    return Math.ceilDiv(header.edgeCount(), BLOCK_EDGE_COUNT);
  }

  int[] readEdges(PagedFile.Reader reader, int block) throws IOException {
    int start = block * BLOCK_EDGE_COUNT;
    return readInts(
        reader,
        header.getEdgeOffset() + start / 2,
        Math.min(BLOCK_EDGE_COUNT, header.edgeCount() - start));
  }

  /** Returns the node of each column of {@code group}. */
  int[] readColumnNodes(PagedFile.Reader reader, int group) throws IOException {
    return readInts(reader, header.getGroupOffset(group), header.columnCounts()[group]);
  }

  private int[] readInts(PagedFile.Reader reader, long offset, int count) throws IOException {
    long[] words = reader.readWords(file, offset, Math.ceilDiv(count, 2));
    int[] values = new int[count];
    MemorySegment.copy(
        MemorySegment.ofArray(words), JAVA_INT, 0, values, 0, count); // Little-endian.
    return values;
  }

  void close() throws IOException {
    keys.close();
    file.close();
  }
}
