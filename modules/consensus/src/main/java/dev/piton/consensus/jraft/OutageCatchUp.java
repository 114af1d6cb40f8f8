package dev.piton.consensus.jraft;

import java.time.Duration;

/**
 * Whether a replica still lacks what was committed while it heard no leader. {@link CommitLag}
 * cannot tell, since it times an entry from when the replica learns of its commit. Thread-safe.
 */
final class OutageCatchUp {
  /** Longer than an election, during which nothing is committed. */
  static final Duration MIN_SILENCE = Duration.ofSeconds(2);

  private long lastAppendNanos;
  private long requiredIndex;

  OutageCatchUp(long nowNanos) {
    lastAppendNanos = nowNanos;
  }

  /** Records an append or a heartbeat, with the leader's {@code commitIndex}. */
  synchronized void recordAppend(long commitIndex, long nowNanos) {
    if (nowNanos - lastAppendNanos >= MIN_SILENCE.toNanos()) {
      requiredIndex = Math.max(requiredIndex, commitIndex);
    }
    lastAppendNanos = nowNanos;
  }

  synchronized boolean isBehind(long appliedIndex) {
    return appliedIndex < requiredIndex;
  }
}
