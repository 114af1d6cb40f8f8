package dev.piton.cache.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one segment, in a file of blocks: a count, that many entries (key hash, offset,
 * length, checksum), and the CRC32C of both xor the segment's number. A block is written only after
 * its frames are durable, so the index that a restart reads names no frame that a power loss took.
 * Thread-safe.
 */
final class SegmentIndex {
  static final String SUFFIX = ".index";
  private static final int ENTRY_BYTES = Long.BYTES + 3 * Integer.BYTES;

  private final Path path;
  private final int segment;
  private final List<LogEntry> unsavedEntries = new ArrayList<>();

  SegmentIndex(Path path, int segment) {
    this.path = path;
    this.segment = segment;
  }

  /** {@code entries} name frames that are written to the segment's file. */
  synchronized void addEntries(List<LogEntry> entries) {
    unsavedEntries.addAll(entries);
  }

  synchronized List<LogEntry> listUnsavedEntries() {
    return List.copyOf(unsavedEntries);
  }

  /** Saves the result of {@link #listUnsavedEntries}. One thread calls both. */
  void saveEntries(List<LogEntry> entries) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(2 * Integer.BYTES + ENTRY_BYTES * entries.size());
    block.putInt(entries.size());
    for (LogEntry entry : entries) {
      block.putLong(entry.keyHash()).putInt(entry.offset()).putInt(entry.length());
      block.putInt(entry.checksum());
    }
    block.putInt(LogEntry.computeChecksum(block.array(), 0, block.position()) ^ segment);
    Files.write(path, block.array(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    synchronized (this) {
      unsavedEntries.subList(0, entries.size()).clear();
    }
  }

  /** Returns the entries before the first damaged block, and the unsaved ones. Some may repeat. */
  List<LogEntry> readEntries() throws IOException {
    List<LogEntry> unsaved = listUnsavedEntries();
    List<LogEntry> entries = new ArrayList<>();
    try {
      byte[] bytes = Files.readAllBytes(path);
      ByteBuffer input = ByteBuffer.wrap(bytes);
      while (hasIntactBlock(bytes, input.position())) {
        for (int count = input.getInt(); count > 0; count--) {
          entries.add(
              new LogEntry(
                  input.getLong(), segment, input.getInt(), input.getInt(), input.getInt(), 0));
        }
        input.position(input.position() + Integer.BYTES);
      }
    } catch (NoSuchFileException _) {
      // No block was saved.
    }
    entries.addAll(unsaved);
    return entries;
  }

  private boolean hasIntactBlock(byte[] bytes, int start) {
    ByteBuffer input = ByteBuffer.wrap(bytes).position(start);
    long count = input.remaining() < Integer.BYTES ? 0 : input.getInt(start);
    long length = Integer.BYTES + ENTRY_BYTES * count;
    return count > 0
        && length + Integer.BYTES <= input.remaining()
        && input.getInt(start + (int) length)
            == (LogEntry.computeChecksum(bytes, start, (int) length) ^ segment);
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
