package dev.piton.consensus.jraft;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How many entries a store may lack when it becomes a voter. Commits may then wait for it, so the
 * bytes of those entries are bounded too. Thread-safe.
 */
final class CatchUpMargin {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_BYTES = 2 << 20;

  private final Deque<Integer> entrySizes = new ArrayDeque<>();
  private long totalBytes;

  synchronized void recordEntry(int sizeBytes) {
    entrySizes.addLast(sizeBytes);
    totalBytes += sizeBytes;
    while (entrySizes.size() > MAX_ENTRY_COUNT || totalBytes > MAX_BYTES) {
      totalBytes -= entrySizes.removeFirst();
    }
  }

  /** At least 1, because a busy leader always has an entry in flight. */
  synchronized int getEntryCount() {
    return Math.max(1, entrySizes.size());
  }
}
