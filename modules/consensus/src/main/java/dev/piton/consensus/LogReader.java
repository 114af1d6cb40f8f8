package dev.piton.consensus;

import java.util.stream.Stream;

/** Reads the data entries of a replica's own log. Thread-safe. */
@FunctionalInterface
public interface LogReader {
  /**
   * Lazily streams the stored entries after {@code index}. Those after the commit index may never
   * commit. The stream throws {@link java.io.UncheckedIOException} if an entry is unreadable.
   */
  Stream<CommittedEntry> streamEntriesAfter(long index);
}
