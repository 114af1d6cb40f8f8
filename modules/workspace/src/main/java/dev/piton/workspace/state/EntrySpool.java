package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A list of entries that is written and then read any number of times. A long one moves to a file
 * under {@code .piton}, so its memory is bounded. Not thread-safe.
 */
public final class EntrySpool implements Iterable<IndexEntry>, AutoCloseable {
  /** The estimated heap size of the entries that a batch holds at once. */
  static final long MAX_BATCH_BYTES = 1 << 20;

  /** The same for a list, of which a checkout has several. It suffices for a job of 500 files. */
  private static final long MAX_HELD_BYTES = 256 << 10;

  private static final long GENERATION = 1;

  private final Directory metadata;
  private final String fileName;
  private final List<IndexEntry> entries = new ArrayList<>();
  private final List<IndexReader> readers = new ArrayList<>();
  private @Nullable IndexWriter writer;
  private boolean isOnDisk;
  private long sizeBytes;
  private long count;

  /** {@code name} differs from those of the workspace's other open spools. */
  public EntrySpool(LockedWorkspace workspace, String name) {
    this.metadata = workspace.getMetadata();
    this.fileName = name + ".tmp";
  }

  /** Passes {@code entries} to {@code action} in lists of bounded size. */
  public static void forEachBatch(Iterable<IndexEntry> entries, Consumer<List<IndexEntry>> action) {
    for (Iterator<IndexEntry> remaining = entries.iterator(); remaining.hasNext(); ) {
      List<IndexEntry> batch = new ArrayList<>();
      long batchBytes = 0;
      while (remaining.hasNext() && batchBytes < MAX_BATCH_BYTES) {
        batch.add(remaining.next());
        batchBytes += MemoryCharge.estimateFileBytes(batch.getLast().path());
      }
      action.accept(batch);
    }
  }

  public void appendEntry(IndexEntry entry) {
    count++;
    if (!isOnDisk && sizeBytes >= MAX_HELD_BYTES) {
      metadata.removeFile(fileName);
      isOnDisk = true;
      writer = new IndexWriter(metadata, fileName, GENERATION);
      entries.forEach(writer::appendEntry);
      // Their charge remains, for the buffers.
      entries.clear();
    }
    if (isOnDisk) {
      requireNonNull(writer, "the spool was already read").appendEntry(entry);
    } else {
      long entryBytes = MemoryCharge.estimateFileBytes(entry.path());
      MemoryCharge.addBytes(entryBytes);
      sizeBytes += entryBytes;
      entries.add(entry);
    }
  }

  public long getCount() {
    return count;
  }

  @Override
  public Iterator<IndexEntry> iterator() {
    if (!isOnDisk) {
      return entries.iterator();
    }
    try (IndexWriter open = writer) {
      writer = null;
      if (open != null) {
        open.finishIndex();
      }
    }
    readers.add(new IndexReader(metadata, fileName, GENERATION));
    return readers.getLast().iterateEntries();
  }

  /** Empties the spool, which can then be written again. */
  @Override
  public void close() {
    try (IndexWriter _ = writer) {
      readers.forEach(IndexReader::close);
      if (isOnDisk) {
        metadata.removeFile(fileName);
      }
    } catch (SystemCallException _) {
      // The next spool of this name replaces the file.
    }
    writer = null;
    readers.clear();
    entries.clear();
    isOnDisk = false;
    sizeBytes = 0;
    count = 0;
  }
}
