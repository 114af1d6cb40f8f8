package dev.piton.sim.scale;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.piton.sim.report.PrintableReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The results of a comparison in which every response was correct.
 *
 * @param small figures of the small repository's cluster, such as its import rate and disk use
 */
public record ScaleReport(
    String machine, Map<String, Double> small, Map<String, Double> large, List<Row> latencies)
    implements PrintableReport {
  private static final String LATENCY_ROW = "%-9s %-11s %9s %9s %18s %9s %9s %6s";
  private static final String FIGURE_ROW = "%-32s %12s %12s";

  /**
   * One operation in one state of the caches, over all rounds.
   *
   * @param roundRatios the large repository's median divided by the small one's, in each round
   */
  public record Row(
      String operation,
      String caches,
      @JsonProperty("small_p50_ms") double smallP50Ms,
      @JsonProperty("large_p50_ms") double largeP50Ms,
      @JsonProperty("small_p99_ms") double smallP99Ms,
      @JsonProperty("large_p99_ms") double largeP99Ms,
      List<Double> roundRatios) {}

  @Override
  public List<String> formatLines() {
    List<String> lines =
        new ArrayList<>(List.of(machine, FIGURE_ROW.formatted("", "small", "large")));
    Set<String> names = new LinkedHashSet<>(large.keySet());
    names.addAll(small.keySet());
    names.forEach(name ->
        lines.add(
            FIGURE_ROW.formatted(
                name, formatNumber(small.get(name)), formatNumber(large.get(name)))));
    lines.add("");
    lines.add(
        LATENCY_ROW.formatted(
            "ms",
            "caches",
            "small p50",
            "large p50",
            "ratio (rounds)",
            "small p99",
            "large p99",
            "ratio"));
    for (Row row : latencies) {
      lines.add(
          LATENCY_ROW.formatted(
              row.operation(),
              row.caches(),
              formatNumber(row.smallP50Ms()),
              formatNumber(row.largeP50Ms()),
              "%s (%s-%s)"
                  .formatted(
                      formatNumber(row.largeP50Ms() / row.smallP50Ms()),
                      formatNumber(Collections.min(row.roundRatios())),
                      formatNumber(Collections.max(row.roundRatios()))),
              formatNumber(row.smallP99Ms()),
              formatNumber(row.largeP99Ms()),
              formatNumber(row.largeP99Ms() / row.smallP99Ms())));
    }
    return lines;
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, value < 100 ? "%.2f" : "%.0f", value);
  }
}
