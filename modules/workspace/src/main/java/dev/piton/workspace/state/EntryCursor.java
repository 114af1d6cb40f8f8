package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Steps through entries in path order, to merge them with another ordered list. Not thread-safe.
 */
public final class EntryCursor {
  private final Iterator<IndexEntry> entries;
  private @Nullable IndexEntry previous;
  private @Nullable IndexEntry next;

  public EntryCursor(Iterable<IndexEntry> source) {
    this(source.iterator());
  }

  public EntryCursor(Iterator<IndexEntry> entries) {
    this.entries = entries;
    next = entries.hasNext() ? entries.next() : null;
  }

  /**
   * Passes the entries before {@code path} to {@code skipped}, and consumes the one at it, if any.
   */
  public @Nullable IndexEntry advanceTo(RepositoryPath path, Consumer<IndexEntry> skipped) {
    // Most paths are equal, which is far cheaper to test than their order.
    while (next != null && !next.path().equals(path)) {
      if (next.path().compareTo(path) > 0) {
        return null;
      }
      skipped.accept(readEntry());
    }
    return next == null ? null : readEntry();
  }

  public void forEachRemaining(Consumer<IndexEntry> action) {
    while (next != null) {
      action.accept(readEntry());
    }
  }

  /** {@code directory} is above the last path of {@link #advanceTo}. */
  public boolean hasEntryBelow(RepositoryPath directory) {
    return (previous != null && previous.path().isBelow(directory))
        || (next != null && next.path().isBelow(directory));
  }

  private IndexEntry readEntry() {
    previous = requireNonNull(next);
    next = entries.hasNext() ? entries.next() : null;
    return previous;
  }
}
