package dev.piton.sim.report;

import dev.piton.sim.check.HistoryChecker;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.order.ClockOffset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Describes what the check of several histories assumed of their clocks, and what it found. */
final class ClockSummary {
  /** Synchronized clocks differ by much less, so a host that is always stale is as likely. */
  private static final double SUSPICIOUS_SPREAD_MILLIS = 1000;

  private ClockSummary() {}

  /** Adds entries to {@code setup}, and returns the warnings. */
  static List<String> describeClocks(
      int historyCount,
      ClockAssumptions bounds,
      HistoryChecker.Result result,
      Map<String, String> setup) {
    List<String> warnings = new ArrayList<>();
    if (historyCount == 1) {
      return warnings;
    }
    Duration maxError = bounds.maxError();
    setup.put(
        "histories",
        "%d, checked with %s, and a drift of up to %d ppm"
            .formatted(
                historyCount,
                maxError == null
                    ? "unknown clock offsets"
                    : "a clock error of " + maxError.toMillis() + " ms",
                bounds.maxDriftPpm()));
    List<Range> ranges = result.clockOffsets().stream().map(Range::of).toList();
    if (!ranges.isEmpty()) {
      setup.put("clocks", describeRanges(ranges));
      Range ahead = Collections.max(ranges, Comparator.comparingDouble(Range::minMs));
      Range behind = Collections.min(ranges, Comparator.comparingDouble(Range::maxMs));
      if (ahead.minMs() - behind.maxMs() > SUSPICIOUS_SPREAD_MILLIS) {
        warnings.add(
            String.format(
                Locale.ROOT,
                "the histories are consistent only if the clock of %s is at least %.0f ms ahead of %s",
                ahead.machine(),
                ahead.minMs() - behind.maxMs(),
                behind.machine()));
      }
    }
    if (result.unanchoredCount() > 0) {
      warnings.add(
          "history_count=%d have neither a landed merge nor a clock probe, so reads that are all equally stale would pass there; use --clock-reference or --clock-error"
              .formatted(result.unanchoredCount()));
    }
    return warnings;
  }

  /** The origin's own range is always bounded. */
  private static String describeRanges(List<Range> ranges) {
    double[] widths = ranges.stream().mapToDouble(Range::getWidthMs).sorted().toArray();
    List<Range> bounded =
        ranges.stream()
            .filter(range -> Double.isFinite(range.getWidthMs()))
            .sorted(Comparator.comparingDouble(Range::getMiddleMs))
            .toList();
    return String.format(
        Locale.ROOT,
        "implied offsets from about %.0f ms (%s) to %.0f ms (%s); their ranges are %.0f ms wide at the median, and %.0f at most",
        bounded.getFirst().getMiddleMs(),
        bounded.getFirst().machine(),
        bounded.getLast().getMiddleMs(),
        bounded.getLast().machine(),
        widths[widths.length / 2],
        widths[widths.length - 1]);
  }

  /** A {@link ClockOffset} whose absent limits are infinite. */
  private record Range(String machine, double minMs, double maxMs) {
    static Range of(ClockOffset offset) {
      return new Range(
          offset.machine(),
          Objects.requireNonNullElse(offset.minMs(), Double.NEGATIVE_INFINITY),
          Objects.requireNonNullElse(offset.maxMs(), Double.POSITIVE_INFINITY));
    }

    double getMiddleMs() {
      return (minMs + maxMs) / 2;
    }

    double getWidthMs() {
      return maxMs - minMs;
    }
  }
}
