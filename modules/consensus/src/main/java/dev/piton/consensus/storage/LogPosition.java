package dev.piton.consensus.storage;

import java.util.Comparator;

/** The term and index of an entry, ordered as Raft orders logs in an election. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  public static LogPosition max(LogPosition first, LogPosition second) {
    return first.isAtLeast(second) ? first : second;
  }
}
