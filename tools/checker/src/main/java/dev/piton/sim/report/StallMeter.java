package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the longest time for which most jobs got no result. A median ignores both a slow host
 * and a lucky job, and the result does not depend on when a fault was marked. Not thread-safe.
 */
final class StallMeter {
  private static final long INTERVAL_MICROS = 200_000;
  private static final long ALL_FAILED = Long.MAX_VALUE;

  /** By the index of the interval in which the jobs were due. */
  private final NavigableMap<Long, List<Long>> latenciesByInterval = new TreeMap<>();

  void addCall(Call call) {
    latenciesByInterval
        .computeIfAbsent(call.dueMicros() / INTERVAL_MICROS, _ -> new ArrayList<>())
        .add(call.outcome().hasResult() ? call.endMicros() - call.dueMicros() : ALL_FAILED);
  }

  /**
   * Returns the highest median latency of an interval. Where the median job failed, it waits for
   * that of the next interval that got results. Null without jobs; infinite if no such interval
   * follows.
   */
  @Nullable Double getStallMillis() {
    Double longestMillis = null;
    long resultMicros = ALL_FAILED;
    for (Map.Entry<Long, List<Long>> interval : latenciesByInterval.descendingMap().entrySet()) {
      long startMicros = interval.getKey() * INTERVAL_MICROS;
      long medianMicros = getMedian(interval.getValue());
      resultMicros = medianMicros == ALL_FAILED ? resultMicros : startMicros + medianMicros;
      double millis =
          resultMicros == ALL_FAILED
              ? Report.Latency.INFINITE_MS
              : (resultMicros - startMicros) / 1000.0;
      longestMillis = longestMillis == null ? millis : Math.max(longestMillis, millis);
    }
    return longestMillis;
  }

  /** Sorts {@code values}, and returns the lower median. */
  static long getMedian(List<Long> values) {
    Collections.sort(values);
    return values.get((values.size() - 1) / 2);
  }
}
