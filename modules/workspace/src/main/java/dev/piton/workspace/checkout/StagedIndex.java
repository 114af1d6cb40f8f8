package dev.piton.workspace.checkout;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.IndexWriter;
import dev.piton.workspace.state.Layout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes the index of a staged tree while its files are being written. It holds only a window of
 * entries, so its memory does not depend on the number of files. Not thread-safe.
 */
final class StagedIndex implements AutoCloseable {
  /**
   * The estimated heap size of the window. It holds all of a small job, and a clock tick's files.
   */
  private static final long WINDOW_BYTES = 768 << 10;

  private static final String SUPERSEDED_NAME = Layout.INDEX + ".tmp";

  /** An entry, and the status of its file once that is written. */
  private final class PendingEntry implements Consumer<@Nullable FileStatus> {
    private final IndexEntry entry;
    private @Nullable FileStatus status;
    private boolean isWritten;

    PendingEntry(IndexEntry entry) {
      this.entry = entry;
    }

    @Override
    public void accept(@Nullable FileStatus newStatus) {
      status = newStatus;
      isWritten = true;
      clockNanos = newStatus == null ? clockNanos : Math.max(clockNanos, newStatus.changedNanos());
    }

    IndexEntry toEntry() {
      return status == null ? entry : entry.withStatus(status, clockNanos);
    }
  }

  private final Directory metadata;
  private final long generation;
  private final Deque<PendingEntry> window = new ArrayDeque<>();
  private long windowBytes;
  private long chargedBytes;
  private EntryCursor keptEntries = new EntryCursor(List.of());
  private @Nullable IndexWriter writer;
  private @Nullable IndexReader superseded;

  /** The file system's clock had reached this time before anybody else could write a file. */
  private long clockNanos = Long.MIN_VALUE;

  StagedIndex(Directory metadata, long generation) {
    this.metadata = metadata;
    this.generation = generation;
  }

  /** Adds entries whose files are already written. They are in order. */
  void keepEntries(Iterable<IndexEntry> kept) {
    keptEntries = new EntryCursor(kept);
  }

  /**
   * Adds an entry after all earlier ones, and returns the listener for the status of its file,
   * which is null for a submodule. The pipeline's own limit bounds the entries that wait for
   * theirs.
   */
  Consumer<@Nullable FileStatus> addEntry(IndexEntry entry) {
    while (windowBytes > WINDOW_BYTES && window.getFirst().isWritten) {
      writeFirstEntry();
    }
    window.add(new PendingEntry(entry));
    windowBytes += MemoryCharge.estimateFileBytes(entry.path());
    if (chargedBytes < Math.min(windowBytes, WINDOW_BYTES)) {
      MemoryCharge.addBytes(windowBytes - chargedBytes);
      chargedBytes = windowBytes;
    }
    return window.getLast();
  }

  private void writeFirstEntry() {
    IndexEntry entry = window.removeFirst().toEntry();
    windowBytes -= MemoryCharge.estimateFileBytes(entry.path());
    keptEntries.advanceTo(entry.path(), getWriter()::appendEntry);
    getWriter().appendEntry(entry);
  }

  /** Drops the entries at {@code paths}, and starts the order again. Every file is written. */
  void removeEntries(Set<RepositoryPath> paths) {
    Stream<IndexEntry> earlier;
    if (writer == null) {
      earlier = List.copyOf(window).stream().map(PendingEntry::toEntry);
      window.clear();
      windowBytes = 0;
    } else {
      finishIndex();
      metadata.renameChild(Layout.INDEX, metadata, SUPERSEDED_NAME, Directory.RenameMode.REPLACE);
      superseded = new IndexReader(metadata, SUPERSEDED_NAME, generation);
      Iterable<IndexEntry> entries = superseded::iterateEntries;
      earlier = StreamSupport.stream(entries.spliterator(), false);
    }
    keptEntries =
        new EntryCursor(earlier.filter(entry -> !paths.contains(entry.path())).iterator());
  }

  IndexWriter getWriter() {
    if (writer == null) {
      writer = new IndexWriter(metadata, Layout.INDEX, generation);
    }
    return writer;
  }

  /** Requires that every file is written. */
  void finishIndex() {
    while (!window.isEmpty()) {
      writeFirstEntry();
    }
    keptEntries.forEachRemaining(getWriter()::appendEntry);
    getWriter().finishIndex();
    close();
  }

  @Override
  public void close() {
    try (IndexWriter _ = writer;
        IndexReader reader = superseded) {
      writer = null;
      superseded = null;
      if (reader != null) {
        metadata.removeFile(SUPERSEDED_NAME);
      }
    }
  }
}
