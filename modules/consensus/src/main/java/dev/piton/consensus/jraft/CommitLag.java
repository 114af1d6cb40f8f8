package dev.piton.consensus.jraft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how long the oldest committed entry has waited for this replica's log write or apply.
 * The followers can commit without the leader's disk, so Raft itself never deposes a leader that
 * lags. One thread calls {@link #recordProgress}; the getters are thread-safe.
 */
final class CommitLag {
  private static final Duration PEAK_WINDOW = Duration.ofSeconds(10);

  /** Beyond it, commits share the last sample's time, which can only overstate the lag. */
  private static final int MAX_SAMPLE_COUNT = 1024;

  private record Commit(long index, long nanos) {}

  private record Peak(long lagMillis, long nanos) {}

  private final Deque<Commit> pendingCommits = new ArrayDeque<>();

  /** In decreasing order of lag, so that the first is the window's maximum. */
  private final Deque<Peak> peaks = new ArrayDeque<>();

  private volatile long lagMillis;
  private volatile long peakLagMillis;

  /** {@code completedIndex} is the last entry that is both synced and applied. */
  void recordProgress(long commitIndex, long completedIndex, long nowNanos) {
    long commitNanos =
        pendingCommits.size() < MAX_SAMPLE_COUNT ? nowNanos : pendingCommits.removeLast().nanos();
    pendingCommits.addLast(new Commit(commitIndex, commitNanos));
    pendingCommits.removeIf(commit -> commit.index() <= completedIndex);
    long currentMillis =
        pendingCommits.isEmpty() ? 0 : (nowNanos - pendingCommits.getFirst().nanos()) / 1_000_000;
    peaks.removeIf(peak ->
        peak.lagMillis() <= currentMillis || nowNanos - peak.nanos() > PEAK_WINDOW.toNanos());
    peaks.addLast(new Peak(currentMillis, nowNanos));
    peakLagMillis = peaks.getFirst().lagMillis();
    lagMillis = currentMillis;
  }

  long getLagMillis() {
    return lagMillis;
  }

  long getPeakLagMillis() {
    return peakLagMillis;
  }
}
