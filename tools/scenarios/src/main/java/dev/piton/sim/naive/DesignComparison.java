package dev.piton.sim.naive;

import dev.piton.sim.report.PrintableReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The result of {@link ComparisonRunner}: each measure's value in every round, for both designs.
 */
public record DesignComparison(List<Row> rows) implements PrintableReport {
  private static final String ROW_FORMAT = "| %-16s | %-24s | %-26s | %-22s |";

  /** One measure of one failure. */
  public record Row(String failure, String measure, List<Double> naive, List<Double> piton) {}

  /** Returns a Markdown table of medians, each followed by the range if the rounds differ. */
  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(ROW_FORMAT.formatted("Failure", "Measure", "Naive", "Piton"));
    lines.add(ROW_FORMAT.formatted("", "", "", "").replace(' ', '-'));
    for (Row row : rows) {
      lines.add(
          ROW_FORMAT.formatted(
              row.failure(), row.measure(), formatRounds(row.naive()), formatRounds(row.piton())));
    }
    return lines;
  }

  private static String formatRounds(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    String median =
        formatValue((sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2);
    String min = formatValue(sorted.getFirst());
    String max = formatValue(sorted.getLast());
    return min.equals(max) ? median : "%s (%s to %s)".formatted(median, min, max);
  }

  private static String formatValue(double value) {
    return String.format(Locale.ROOT, value >= 100 || value % 1 == 0 ? "%,.0f" : "%.1f", value);
  }
}
