package dev.piton.query.watch;

import dev.piton.api.query.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The newest dispatched entries, within one bound for all watchers. A watcher's queue has only
 * references, so however many stall, they keep no older entry in memory. One thread adds.
 */
final class RecentEntries {
  private static final int MAX_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 512;

  /** Thread-safe. */
  static final class Reference {
    private final long sizeBytes;
    private volatile @Nullable LogEntry entry;

    private Reference(LogEntry entry) {
      this.entry = entry;
      sizeBytes = ENTRY_BYTES + 2L * (entry.author().length() + entry.message().length());
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Returns null once the entry has been evicted. */
    @Nullable LogEntry findEntry() {
      return entry;
    }
  }

  private final Deque<Reference> references = new ArrayDeque<>();
  private long sizeBytes;

  Reference addEntry(LogEntry entry) {
    Reference added = new Reference(entry);
    references.addLast(added);
    sizeBytes += added.sizeBytes;
    while (sizeBytes > MAX_BYTES) {
      Reference oldest = references.removeFirst();
      oldest.entry = null;
      sizeBytes -= oldest.sizeBytes;
    }
    return added;
  }
}
