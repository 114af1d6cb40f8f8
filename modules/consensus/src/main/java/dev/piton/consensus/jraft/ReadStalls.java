package dev.piton.consensus.jraft;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects a read of the log or of a snapshot that hangs. SOFAJRaft reads under locks that a
 * transfer of leadership needs, so such a leader can only stop sending, until its followers elect
 * another. Thread-safe.
 */
final class ReadStalls {
  private static final Duration MAX_READ_DURATION = Duration.ofSeconds(2);

  private final Set<Read> pendingReads = ConcurrentHashMap.newKeySet();

  final class Read implements AutoCloseable {
    private final long startNanos = System.nanoTime();

    @Override
    public void close() {
      pendingReads.remove(this);
    }
  }

  Read startRead() {
    Read read = new Read();
    pendingReads.add(read);
    return read;
  }

  boolean hasStalledRead() {
    return !pendingReads.isEmpty()
        && pendingReads.stream()
            .anyMatch(read -> System.nanoTime() - read.startNanos > MAX_READ_DURATION.toNanos());
  }
}
