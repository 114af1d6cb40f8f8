package dev.piton.sim.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.report.PrintableReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The results of a run in which every response was correct. */
public record BenchmarkReport(Map<String, String> setup, List<Comparison> comparisons)
    implements PrintableReport {
  /** One measure, with Piton's figure first and then those of its peers and lower bounds. */
  public record Comparison(String name, String unit, List<Figure> figures) {
    static Comparison of(String name, String unit, Figure piton, List<Figure> peers) {
      List<Figure> figures = new ArrayList<>(List.of(piton));
      for (Figure peer : peers) {
        Double ratio = peer.value() > 0 ? piton.value() / peer.value() : null;
        figures.add(new Figure(peer.method(), peer.value(), ratio, peer.details()));
      }
      return new Comparison(name, unit, figures);
    }
  }

  /**
   * The result of one method.
   *
   * @param pitonRatio Piton's value divided by this one; null for Piton, and if this one is 0
   */
  public record Figure(
      String method,
      double value,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Double pitonRatio,
      SortedMap<String, Double> details) {
    static Figure of(String method, double value, Map<String, Double> details) {
      return new Figure(method, value, null, new TreeMap<>(details));
    }

    /** Returns a figure whose value is the median in milliseconds. */
    static Figure ofMedian(LatencyRecorder latencies, String method) {
      return of(method, latencies.getPercentileMillis(50), describeLatencies(latencies));
    }

    /** Returns details to which the caller may add. */
    static Map<String, Double> describeLatencies(LatencyRecorder latencies) {
      return new TreeMap<>(
          Map.of(
              "count",
              (double) latencies.getCount(),
              "p50_ms",
              latencies.getPercentileMillis(50),
              "p99_ms",
              latencies.getPercentileMillis(99),
              "max_ms",
              latencies.getPercentileMillis(100)));
    }
  }

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    setup.forEach((name, value) -> lines.add(name + ": " + value));
    for (Comparison comparison : comparisons) {
      lines.add("");
      lines.add(formatRow(comparison.name(), comparison.unit(), "piton / this", ""));
      for (Figure figure : comparison.figures()) {
        Double ratio = figure.pitonRatio();
        StringJoiner details = new StringJoiner(" ");
        figure.details().forEach((name, value) -> details.add(name + "=" + formatNumber(value)));
        lines.add(
            formatRow(
                "  " + figure.method(),
                formatNumber(figure.value()),
                ratio == null ? "" : formatNumber(ratio),
                details.toString()));
      }
    }
    return lines;
  }

  private static String formatRow(String name, String value, String ratio, String details) {
    return "%-20s %22s %13s  %s".formatted(name, value, ratio, details).stripTrailing();
  }

  private static String formatNumber(double value) {
    int decimalCount =
        value >= 100 || value == Math.rint(value) ? 0 : value >= 10 ? 1 : value >= 1 ? 2 : 3;
    return String.format(Locale.ROOT, "%." + decimalCount + "f", value);
  }
}
