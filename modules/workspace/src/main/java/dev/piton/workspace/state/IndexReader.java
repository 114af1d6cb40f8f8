package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Streams what {@link IndexWriter} wrote, holding one block. An entry that is only skipped or
 * copied is never decoded. Not thread-safe.
 */
public final class IndexReader implements AutoCloseable {
  private final OpenFile file;
  private final long generation;
  private final IndexRecord record = new IndexRecord();
  private boolean hasRecord;
  private boolean isAtEnd;
  private @Nullable IndexEntry next;

  public IndexReader(Directory directory, String name, long generation) {
    this.file = directory.openFile(name);
    this.generation = generation;
  }

  /** Opens the index of the state in {@code metadata}. */
  public static IndexReader openCurrent(Directory metadata) {
    return new IndexReader(metadata, Layout.INDEX, readCurrentGeneration(metadata));
  }

  public static long readCurrentGeneration(Directory metadata) {
    byte[] state = requireNonNullElse(Directories.findContent(metadata, Layout.STATE), new byte[0]);
    return WorkspaceState.decode(state).generation();
  }

  /** Returns whether {@code name} is a complete index of {@code generation}. */
  public static boolean isIntact(Directory directory, String name, long generation) {
    if (directory.findStatus(name) == null) {
      return false;
    }
    try (IndexReader reader = new IndexReader(directory, name, generation)) {
      while (!reader.isAtEnd) {
        reader.readBlock();
      }
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Returns the next entry in its stored form, which is valid until it is skipped, or null. */
  @Nullable IndexRecord peekRecord() {
    if (!hasRecord && !isAtEnd && !record.hasNext()) {
      readBlock();
    }
    if (!hasRecord && !isAtEnd) {
      record.parseNext();
      hasRecord = true;
    }
    return hasRecord ? record : null;
  }

  void skipRecord() {
    hasRecord = false;
    next = null;
  }

  /** Returns the next entry without consuming it, or null at the end. */
  public @Nullable IndexEntry peekEntry() {
    if (next == null && peekRecord() != null) {
      next = record.decodeEntry();
    }
    return next;
  }

  /** Returns null at the end. */
  public @Nullable IndexEntry readEntry() {
    IndexEntry entry = peekEntry();
    skipRecord();
    return entry;
  }

  /** Consumes the entries before {@code path}, and returns the one at it. */
  public @Nullable IndexEntry findEntry(RepositoryPath path) {
    byte[] bytes = path.toBytes();
    skipEntriesBefore(bytes);
    return peekRecord() != null && record.comparePath(bytes) == 0 ? peekEntry() : null;
  }

  /** Consumes the next entries that are below {@code directory}, and returns their number. */
  public int skipSubtree(RepositoryPath directory) {
    byte[] path = directory.toBytes();
    int count = 0;
    for (; peekRecord() != null && record.isBelow(path); count++) {
      skipRecord();
    }
    return count;
  }

  /** Consumes the entries before {@code path}, and {@code count} more that {@code writer} gets. */
  void copyRange(RepositoryPath path, long count, IndexWriter writer) {
    skipEntriesBefore(path.toBytes());
    for (long index = 0; index < count && peekRecord() != null; index++, skipRecord()) {
      writer.appendRecord(record);
    }
  }

  private void skipEntriesBefore(byte[] path) {
    while (peekRecord() != null && record.comparePath(path) < 0) {
      skipRecord();
    }
  }

  /** Consumes the remaining entries. */
  public Iterator<IndexEntry> iterateEntries() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return peekRecord() != null;
      }

      @Override
      public IndexEntry next() {
        return requireNonNull(readEntry(), "the index has no more entries");
      }
    };
  }

  private void readBlock() {
    ByteBuffer header = ByteBuffer.wrap(file.readUpTo(IndexWriter.HEADER_BYTES));
    Decoder.check(
        header.remaining() == IndexWriter.HEADER_BYTES, "the workspace index is truncated");
    int length = header.getInt();
    Decoder.check(
        length >= 0 && length <= 2 * IndexWriter.BLOCK_BYTES,
        "an index block's length is out of range");
    byte[] payload = file.readUpTo(length);
    int checksum = header.getInt();
    long blockGeneration = header.getLong();
    Decoder.check(
        payload.length == length
            && checksum == IndexWriter.computeChecksum(payload)
            && (blockGeneration == generation || blockGeneration == ~generation),
        "an index block has the wrong checksum or generation");
    record.setBlock(payload);
    isAtEnd = length == 0;
  }

  /**
   * Passes the remaining entries to {@code writer}, with {@code differences} applied in order. A
   * new entry gets the inode from {@code inodeFinder}, or else keeps its predecessor's.
   */
  public void copyEntries(
      List<TreeDiff.Difference> differences,
      Function<RepositoryPath, @Nullable Inode> inodeFinder,
      IndexWriter writer) {
    for (TreeDiff.Difference difference : differences) {
      RepositoryPath path = difference.path();
      IndexEntry replaced = copyEntriesBefore(path, writer);
      if (difference.newValue() != null) {
        Inode inode =
            requireNonNullElse(
                inodeFinder.apply(path), replaced == null ? Inode.UNKNOWN : replaced.inode());
        writer.appendEntry(
            new IndexEntry(
                path, FileVersion.of(difference.newValue()), IndexEntry.NO_FINGERPRINT, inode));
      }
    }
    copyEntries(new StatusUpdates(), writer);
  }

  /**
   * Passes the entries before {@code path} to {@code writer}, and consumes and returns that at it.
   */
  public @Nullable IndexEntry copyEntriesBefore(RepositoryPath path, IndexWriter writer) {
    byte[] bytes = path.toBytes();
    for (; peekRecord() != null && record.comparePath(bytes) < 0; skipRecord()) {
      writer.appendRecord(record);
    }
    return peekRecord() != null && record.comparePath(bytes) == 0 ? readEntry() : null;
  }

  /** Passes the remaining entries to {@code writer}, with {@code updates} applied. */
  public void copyEntries(StatusUpdates updates, IndexWriter writer) {
    for (int position = 0; peekRecord() != null; position++, skipRecord()) {
      updates.writeRecord(position, record, writer);
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
