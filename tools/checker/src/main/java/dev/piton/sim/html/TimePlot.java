package dev.piton.sim.html;

import dev.piton.sim.report.Report;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.report.Report.Interval;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A line plot over a report's timeline, with its faults as numbered bands. Not thread-safe. */
final class TimePlot {
  private static final double LEFT = 56;
  private static final double TOP = 16;
  private static final double WIDTH = 470;
  private static final double HEIGHT = 160;

  private final Report report;
  private final String title;

  /** One value for each interval of the timeline; NaN where the series has none. */
  private final Map<String, List<Double>> valuesBySeries = new LinkedHashMap<>();

  TimePlot(Report report, String title) {
    this.report = report;
    this.title = title;
  }

  /** Adds a line with a gap wherever {@code reader} returns null. */
  TimePlot addSeries(String name, Function<Interval, @Nullable Double> reader) {
    List<Double> values =
        report.timeline().stream()
            .map(interval -> Objects.requireNonNullElse(reader.apply(interval), Double.NaN))
            .toList();
    valuesBySeries.put(name, values);
    return this;
  }

  /** Returns the figure, or nothing if it has no value. */
  Markup renderFigure(Function<Collection<Double>, Axis> axisFactory) {
    Markup figure = new Markup();
    List<Double> values =
        valuesBySeries.values().stream().flatMap(List::stream).filter(Double::isFinite).toList();
    if (values.isEmpty()) {
      return figure;
    }
    Axis axis = axisFactory.apply(values);
    figure.append("<figure><figcaption>%s</figcaption>", title);
    figure.append("<svg viewBox='0 0 546 200' role='img' aria-label='%s'>", title);
    appendFaults(figure);
    appendAxes(figure, axis);
    Markup legend = new Markup();
    int seriesIndex = 0;
    for (Map.Entry<String, List<Double>> series : valuesBySeries.entrySet()) {
      // An empty series keeps its index, so that a tier has the same color in every plot.
      if (series.getValue().stream().anyMatch(Double::isFinite)) {
        figure.append(
            "<path class='series color%s' d='%s'/>",
            seriesIndex, formatPath(series.getValue(), axis));
        legend.append("<span><i class='color%s'></i>%s</span>", seriesIndex, series.getKey());
      }
      seriesIndex++;
    }
    return figure.append("</svg><div class='legend'>%s</div></figure>", legend);
  }

  private void appendFaults(Markup figure) {
    int faultNumber = 0;
    for (FaultResult fault : report.faults()) {
      double start = getX(fault.atMs() / 1000);
      double width = Math.max(1, getX((fault.atMs() + fault.durationMs()) / 1000) - start);
      figure.append(
          "<rect class='fault' x='%s' y='%s' width='%s' height='%s'><title>%s %s</title></rect>",
          start, TOP, width, HEIGHT, fault.action(), fault.target());
      figure.append("<text x='%s' y='%s'>%s</text>", start, TOP - 4, ++faultNumber);
    }
  }

  private void appendAxes(Markup figure, Axis axis) {
    for (double tick : axis.ticks()) {
      double y = getY(axis, tick);
      figure.append("<path class='grid' d='M%s %sh%s'/>", LEFT, y, WIDTH);
      figure.append(
          "<text x='%s' y='%s' text-anchor='end'>%s</text>",
          LEFT - 6, y + 4, Markup.formatNumber(tick));
    }
    for (double second : Axis.createLinear(List.of(report.durationSeconds())).ticks()) {
      if (second <= report.durationSeconds()) {
        figure.append(
            "<text x='%s' y='%s' text-anchor='middle'>%s s</text>",
            getX(second), TOP + HEIGHT + 17, Markup.formatNumber(second));
      }
    }
  }

  private Markup formatPath(List<Double> values, Axis axis) {
    Markup path = new Markup();
    for (int index = 0; index < values.size(); index++) {
      if (!values.get(index).isNaN()) {
        boolean isFirst = index == 0 || values.get(index - 1).isNaN();
        // The zero-length segment makes an isolated value visible as a dot.
        path.append(
            isFirst ? "M%s %sh0" : "L%s %s",
            getX((double) report.timeline().get(index).startSecond()),
            getY(axis, values.get(index)));
      }
    }
    return path;
  }

  private double getX(double second) {
    return LEFT + WIDTH * Math.clamp(second / Math.max(1, report.durationSeconds()), 0, 1);
  }

  private static double getY(Axis axis, double value) {
    return TOP + HEIGHT * (1 - axis.getFraction(value));
  }
}
