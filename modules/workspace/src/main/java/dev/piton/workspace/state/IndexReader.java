package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams what {@link IndexWriter} wrote, holding one block. Not thread-safe. */
public final class IndexReader implements AutoCloseable {
  private final OpenFile file;
  private final long generation;
  private Decoder block = new Decoder(new byte[0]);
  private RepositoryPath parent = RepositoryPath.ROOT;
  private @Nullable IndexEntry next;
  private boolean isAtEnd;

  public IndexReader(Directory directory, String name, long generation) {
    this.file = directory.openFile(name);
    this.generation = generation;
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

  /** Returns the next entry without consuming it, or null at the end. */
  public @Nullable IndexEntry peekEntry() {
    if (next == null && !isAtEnd && !block.hasRemaining()) {
      readBlock();
    }
    if (next == null && !isAtEnd) {
      parent = block.readBoolean() ? block.readPath() : parent;
      next =
          new IndexEntry(
              parent.resolve(block.readString()), FileVersion.readFrom(block), block.readVarint());
    }
    return next;
  }

  /** Returns null at the end. */
  public @Nullable IndexEntry readEntry() {
    IndexEntry entry = peekEntry();
    next = null;
    return entry;
  }

  /** Consumes the remaining entries. */
  public Iterator<IndexEntry> iterateEntries() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return peekEntry() != null;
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
    Decoder.check(
        payload.length == length
            && header.getInt() == IndexWriter.computeChecksum(payload)
            && header.getLong() == generation,
        "an index block has the wrong checksum or generation");
    block = new Decoder(payload);
    isAtEnd = length == 0;
  }

  /** Passes the remaining entries to {@code writer}, with {@code differences} applied in order. */
  public void copyEntries(List<TreeDiff.Difference> differences, IndexWriter writer) {
    for (TreeDiff.Difference difference : differences) {
      for (IndexEntry entry;
          (entry = peekEntry()) != null && entry.path().compareTo(difference.path()) <= 0; ) {
        readEntry();
        if (!entry.path().equals(difference.path())) {
          writer.appendEntry(entry);
        }
      }
      if (difference.newValue() != null) {
        writer.appendEntry(
            new IndexEntry(difference.path(), FileVersion.of(difference.newValue())));
      }
    }
    for (IndexEntry entry; (entry = readEntry()) != null; ) {
      writer.appendEntry(entry);
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
