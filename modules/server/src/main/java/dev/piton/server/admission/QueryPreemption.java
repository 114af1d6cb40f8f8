package dev.piton.server.admission;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the long query that must give its slot to a waiting one. The oldest queries, in half of
 * the slots, are exempt, so a query of any length can complete.
 */
final class QueryPreemption {
  private QueryPreemption() {}

  /**
   * Returns the query to end for one of {@code waitingSubject}, or null. A subject never takes a
   * slot from another that holds no more than it does.
   *
   * @param startNanos the running queries, oldest first, with the times at which they started
   * @param latestStartNanos a query that started after this time keeps its slot
   */
  static @Nullable Ticket findVictim(
      Map<Ticket, Long> startNanos,
      long latestStartNanos,
      int maxRunning,
      ToIntFunction<String> runningCount,
      String waitingSubject) {
    List<Ticket> candidates =
        startNanos.entrySet().stream()
            .skip(Math.max(1, maxRunning / 2))
            .filter(entry -> entry.getValue() - latestStartNanos <= 0)
            .map(Map.Entry::getKey)
            // The oldest queries may be waiting for this merge, and would time out as well.
            .filter(query -> !query.holdsContendedMergeMemory())
            .filter(query ->
                query.getSubject().equals(waitingSubject)
                    || runningCount.applyAsInt(query.getSubject())
                        > runningCount.applyAsInt(waitingSubject))
            .toList();
    // Among equals, the newest has the least work to lose.
    return candidates.reversed().stream()
        .max(Comparator.comparingInt(query -> runningCount.applyAsInt(query.getSubject())))
        .orElse(null);
  }
}
