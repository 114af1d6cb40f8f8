package dev.piton.sim.report;

import dev.piton.sim.report.Report.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The terminal summary of a report. The lines hold users' text, which the caller escapes. */
public final class ReportText {
  private static final String LATENCY_ROW = "%-24s %9s %7s %9s %9s %9s";
  private static final int MAX_EXAMPLE_COUNT = 3;

  private ReportText() {}

  /** Returns the setup, latencies by operation, region and group, tiers, faults and verdict. */
  static List<String> formatSummary(Report report) {
    List<String> lines = new ArrayList<>(formatSetup(report));
    lines.add("");
    lines.addAll(formatOperations(report));
    report.regions().forEach((region, set) -> addRows(lines, " in region " + region, set));
    report.groups().forEach((group, set) -> addRows(lines, " " + group, set));
    report
        .tarRatios()
        .forEach((kind, peer) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "large %s: %.2f x (tar x + 100 ms); medians of %d jobs: %s ms, tar x %s ms",
                    kind,
                    peer.ratio(),
                    peer.count(),
                    formatMillis(peer.jobMs()),
                    formatMillis(peer.tarMs()))));
    lines.add("");
    report
        .tiers()
        .forEach((tier, rates) -> lines.add("%-12s %s".formatted(tier, formatRates(rates))));
    lines.addAll(formatFaults(report));
    report
        .counts()
        .getOrDefault(ReportBuilder.ERRORS, Map.of())
        .forEach((message, count) -> lines.add("%d errors: %s".formatted(count, message)));
    lines.add("");
    lines.addAll(formatVerdict(report));
    return lines;
  }

  /** Returns how the run was set up. */
  public static List<String> formatSetup(Report report) {
    return report.setup().entrySet().stream()
        .map(entry -> "%-12s %s".formatted(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the throughput and one row for each operation. */
  public static List<String> formatOperations(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "%.0f s, %.1f jobs/s, %.1f lands/s, %.1f%% conflicts",
            report.durationSeconds(),
            report.jobsPerSecond(),
            report.landsPerSecond(),
            100 * report.conflictRate()));
    lines.add(LATENCY_ROW.formatted("operation", "count", "errors", "p50 ms", "p99 ms", "max ms"));
    addRows(lines, "", report.operations());
    addRows(lines, "", Map.of("land request", report.landRequest()));
    return lines;
  }

  /** Returns one line for each fault. */
  public static List<String> formatFaults(Report report) {
    return report.faults().stream()
        .map(fault ->
            "%s %s at %s ms: reads stalled for %s ms, lands for %s ms; recovered after %s ms"
                .formatted(
                    fault.action(),
                    fault.target(),
                    formatMillis(fault.atMs()),
                    formatMillis(fault.readStallMs()),
                    formatMillis(fault.landStallMs()),
                    formatMillis(fault.recoveryMs())))
        .toList();
  }

  /** Returns the result for each promise, then warnings, failures, and whether the run passed. */
  public static List<String> formatVerdict(Report report) {
    List<String> lines = new ArrayList<>();
    report
        .promises()
        .forEach((name, result) -> {
          long count = result.violationCount();
          lines.add("%-18s %s".formatted(name, count == 0 ? "kept" : count + " violations"));
          result.examples().stream()
              .limit(MAX_EXAMPLE_COUNT)
              .forEach(example -> lines.add("  " + example));
        });
    report.warnings().forEach(warning -> lines.add("warning: " + warning));
    report.failures().forEach(failure -> lines.add("failure: " + failure));
    lines.add(report.passed() ? "PASSED" : "FAILED");
    return lines;
  }

  private static void addRows(List<String> lines, String suffix, Map<String, Latency> latencies) {
    latencies.forEach((operation, latency) ->
        lines.add(
            LATENCY_ROW.formatted(
                operation + suffix,
                latency.count(),
                latency.errorCount(),
                formatMillis(latency.p50Ms()),
                formatMillis(latency.p99Ms()),
                formatMillis(latency.maxMs()))));
  }

  private static String formatRates(Map<String, Double> rates) {
    return rates.entrySet().stream()
        .map(rate ->
            String.format(
                Locale.ROOT,
                rate.getValue() < 100 ? "%s=%.2f" : "%s=%.0f",
                rate.getKey().replace("_per_second", "/s"),
                rate.getValue()))
        .collect(Collectors.joining(" "));
  }

  static String formatMillis(@Nullable Double millis) {
    if (millis == null) {
      return "-";
    }
    return millis >= Latency.INFINITE_MS ? "infinite" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
