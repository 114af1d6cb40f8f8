package dev.piton.sim.html;

import dev.piton.sim.report.Report.Latency;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Latency percentiles as numbers, and as a range plot on one logarithmic axis for all rows. */
final class PercentileTable {
  private static final double MARGIN = 20;
  private static final double WIDTH = 380;
  private static final String PLOT = "<svg class='range' viewBox='0 0 420 16'>%s</svg>";

  private PercentileTable() {}

  static Markup renderTable(Map<String, Latency> latenciesByName) {
    if (latenciesByName.isEmpty()) {
      return new Markup();
    }
    Axis axis =
        Axis.createLogarithmic(
            latenciesByName.values().stream()
                .flatMap(latency -> Stream.of(latency.p50Ms(), latency.completedMaxMs()))
                .filter(millis -> millis < Latency.INFINITE_MS)
                .toList());
    List<List<?>> rows = new ArrayList<>();
    latenciesByName.forEach((name, latency) ->
        rows.add(
            List.of(
                name,
                latency.count(),
                latency.errorCount(),
                formatMillis(latency.p50Ms()),
                formatMillis(latency.p90Ms()),
                formatMillis(latency.p99Ms()),
                formatMillis(latency.maxMs()),
                renderRange(latency, axis))));
    Markup labels = new Markup();
    for (double tick : axis.ticks()) {
      labels.append(
          "<text x='%s' y='12' text-anchor='middle'>%s</text>",
          getX(axis, tick), Markup.formatNumber(tick));
    }
    Markup scale = new Markup().append(PLOT, labels);
    return new Markup()
        .appendTable(List.of("jobs", "count", "errors", "p50", "p90", "p99", "max", scale), rows);
  }

  static String formatMillis(@Nullable Double millis) {
    if (millis == null) {
      return "-";
    }
    return millis >= Latency.INFINITE_MS ? "infinite" : Markup.formatNumber(millis);
  }

  private static Markup renderRange(Latency latency, Axis axis) {
    Markup shapes = new Markup();
    axis.ticks()
        .forEach(tick -> shapes.append("<path class='grid' d='M%s 0v16'/>", getX(axis, tick)));
    double median = getX(axis, latency.p50Ms());
    shapes.append(
        "<g class='%s'><path class='series' d='M%s 8H%s'/><path class='series bar' d='M%s 8H%s'/></g>",
        latency.errorCount() == 0 ? "color0" : "failed",
        median,
        getX(axis, latency.maxMs()),
        median,
        getX(axis, latency.p99Ms()));
    return new Markup().append(PLOT, shapes);
  }

  private static double getX(Axis axis, double millis) {
    return MARGIN + WIDTH * axis.getFraction(millis);
  }
}
