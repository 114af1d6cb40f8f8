package dev.piton.sim.html;

import static dev.piton.sim.html.Markup.formatNumber;
import static dev.piton.sim.html.PercentileTable.formatMillis;

import dev.piton.sim.report.Report;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.report.Report.Interval;
import dev.piton.sim.report.Report.Latency;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A report as one HTML page, which has no script and loads nothing. */
public final class ReportPage {
  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang='en'><head><meta charset='utf-8'>
      <meta http-equiv='Content-Security-Policy' content="default-src 'none'; style-src 'unsafe-inline'">
      <meta name='viewport' content='width=device-width, initial-scale=1'>
      <title>Piton simulation report</title>
      <style>
      body { font: 14px/1.45 system-ui, sans-serif; color: #1c2128; background: #fff;
        max-width: 1140px; margin: 24px auto; padding: 0 16px; overflow-wrap: break-word }
      h2 { margin: 28px 0 8px; border-bottom: 1px solid #d8dde3 }
      .scroll { overflow-x: auto; margin: 10px 0 }
      table { border-collapse: collapse; font-variant-numeric: tabular-nums }
      th, td { padding: 2px 18px 2px 0; text-align: left; border-bottom: 1px solid #eceff2 }
      .plots { display: grid; gap: 18px; grid-template-columns: repeat(auto-fill, minmax(min(440px, 90vw), 1fr)) }
      figure { margin: 0 }
      figcaption { font-weight: 600 }
      svg { display: block }
      text { font-size: 11px; font-weight: 400; fill: #57606a }
      .range { width: 420px }
      .grid { stroke: #d8dde3 }
      .fault { fill: #cf222e; opacity: .12 }
      .series { fill: none; stroke: currentColor; stroke-width: 2; stroke-linecap: round; stroke-linejoin: round }
      .bar { stroke-width: 9 }
      .legend { text-align: center }
      .legend i { display: inline-block; width: 14px; margin: 0 5px 3px 12px; border-top: 3px solid }
      .color0 { color: #0072b2 } .color1 { color: #e69f00 } .color2 { color: #009e73 }
      .color3 { color: #cc79a7 } .color4 { color: #56b4e9 } .color5 { color: #d55e00 }
      .passed { color: #1a7f37 } .failed { color: #cf222e }
      </style></head><body>\
      """;

  private final Report report;
  private final Markup page = new Markup();

  private ReportPage(Report report) {
    this.report = report;
  }

  public static String renderPage(Report report) {
    ReportPage renderer = new ReportPage(report);
    renderer.page.append(HEAD);
    renderer.appendVerdict();
    renderer.appendLatencies();
    renderer.appendPercentiles();
    renderer.appendTiers();
    renderer.appendSetup();
    return renderer.page.append("</body></html>").toString();
  }

  private void appendVerdict() {
    String verdict = report.passed() ? "passed" : "failed";
    page.append("<h1>Piton simulation: <span class='%s'>%s</span></h1>", verdict, verdict);
    page.append(
        "<p>%s s, %s jobs/s, %s lands/s, %s%% conflicts. Jobs started up to %s ms late at p99.</p>",
        Math.round(report.durationSeconds()),
        formatNumber(report.jobsPerSecond()),
        formatNumber(report.landsPerSecond()),
        formatNumber(100 * report.conflictRate()),
        formatMillis(report.startDelay().p99Ms()));
    report.failures().forEach(text -> page.append("<p class='failed'>Failure: %s</p>", text));
    report.warnings().forEach(text -> page.append("<p>Warning: %s</p>", text));
    List<List<?>> rows = new ArrayList<>();
    report
        .promises()
        .forEach((name, result) -> {
          Markup examples = new Markup();
          result.examples().forEach(text -> examples.append("<div class='failed'>%s</div>", text));
          rows.add(List.of(name, result.violationCount(), examples));
        });
    page.appendTable(List.of("promise", "violations", ""), rows);
  }

  private void appendLatencies() {
    page.append("<h2>Latency over time</h2>");
    page.append("<p>By the time a job was due. Numbered bands are faults.</p><div class='plots'>");
    TimePlot jobs = new TimePlot(report, "Jobs per interval");
    TimePlot errors = new TimePlot(report, "Errors per interval");
    for (String operation : report.operations().keySet()) {
      page.append(
          "%s",
          new TimePlot(report, operation + ", ms")
              .addSeries("p50", createLatencyReader(operation, Latency::p50Ms))
              .addSeries(
                  "p99 without errors", createLatencyReader(operation, Latency::completedP99Ms))
              .renderFigure(Axis::createLogarithmic));
      jobs.addSeries(operation, createCountReader(operation, Latency::count));
      errors.addSeries(operation, createCountReader(operation, Latency::errorCount));
    }
    page.append(
        "%s%s</div>",
        jobs.renderFigure(Axis::createLinear), errors.renderFigure(Axis::createLinear));
    List<List<?>> rows = new ArrayList<>();
    for (FaultResult fault : report.faults()) {
      rows.add(
          List.of(
              rows.size() + 1,
              fault.action() + " " + fault.target(),
              String.join(", ", fault.nodes()),
              Math.round(fault.atMs()),
              Math.round(fault.durationMs()),
              formatMillis(fault.readStallMs()),
              formatMillis(fault.landStallMs()),
              formatMillis(fault.recoveryMs())));
    }
    page.appendTable(
        List.of(
            "",
            "fault",
            "nodes",
            "start, ms",
            "duration, ms",
            "reads stalled, ms",
            "lands stalled, ms",
            "recovered, ms"),
        rows);
  }

  /** The reader returns null for an interval without a completed job or with an infinite value. */
  private static Function<Interval, @Nullable Double> createLatencyReader(
      String operation, ToDoubleFunction<Latency> percentile) {
    return interval -> {
      Latency latency = interval.operations().get(operation);
      if (latency == null || latency.count() == latency.errorCount()) {
        return null;
      }
      double millis = percentile.applyAsDouble(latency);
      return millis < Latency.INFINITE_MS ? millis : null;
    };
  }

  private static Function<Interval, @Nullable Double> createCountReader(
      String operation, ToDoubleFunction<Latency> counter) {
    return interval -> {
      Latency latency = interval.operations().get(operation);
      return latency == null ? 0 : counter.applyAsDouble(latency);
    };
  }

  private void appendPercentiles() {
    Map<String, Latency> rows = new LinkedHashMap<>();
    report
        .operations()
        .forEach((operation, total) -> {
          rows.put(operation, total);
          addRows(rows, operation, " in region ", report.regions());
          addRows(rows, operation, ", ", report.groups());
        });
    page.append("<h2>Percentiles by operation, region and group</h2>");
    page.append(
        "<p>In ms. A bar spans p50 to p99, and its line ends at the maximum. An error counts as"
            + " infinite latency and makes the row's bar red.</p>%s",
        PercentileTable.renderTable(rows));
  }

  private static void addRows(
      Map<String, Latency> rows,
      String operation,
      String separator,
      Map<String, Map<String, Latency>> subsets) {
    subsets.forEach((name, latencies) -> {
      Latency latency = latencies.get(operation);
      if (latency != null) {
        rows.put(operation + separator + name, latency);
      }
    });
  }

  private void appendTiers() {
    TimePlot storeLoad = new TimePlot(report, "Store load, per second");
    for (String counter : List.of("requests", "fetched_objects", "feed_objects", "shed_requests")) {
      storeLoad.addSeries(counter, createRateReader("store", counter + "_per_second"));
    }
    page.append(
        "<h2>Tiers</h2><div class='plots'>%s%s%s%s</div>",
        renderTierFigure("Hit rate", "hit_rate"),
        storeLoad.renderFigure(Axis::createLinear),
        renderTierFigure("CPU, cores", "cpu_cores"),
        renderTierFigure("Requests to the tier above, per second", "upstream_requests_per_second"));
    List<String> header = new ArrayList<>(List.of("mean of the run"));
    header.addAll(report.tiers().keySet());
    page.appendTable(
        header,
        report.tiers().values().stream()
            .flatMap(rates -> rates.keySet().stream())
            .distinct()
            .sorted()
            .map(this::formatTierRow)
            .toList());
  }

  private List<String> formatTierRow(String counter) {
    List<String> row = new ArrayList<>(List.of(counter));
    for (Map<String, Double> rates : report.tiers().values()) {
      Double rate = rates.get(counter);
      row.add(rate == null ? "" : formatNumber(rate));
    }
    return row;
  }

  private Markup renderTierFigure(String title, String counter) {
    TimePlot plot = new TimePlot(report, title);
    report.tiers().keySet().forEach(tier -> plot.addSeries(tier, createRateReader(tier, counter)));
    return plot.renderFigure(Axis::createLinear);
  }

  private static Function<Interval, @Nullable Double> createRateReader(
      String tier, String counter) {
    return interval -> interval.tiers().getOrDefault(tier, Map.of()).get(counter);
  }

  private void appendSetup() {
    List<List<?>> counts = new ArrayList<>();
    report
        .counts()
        .forEach((group, outcomes) ->
            outcomes.forEach((outcome, count) -> counts.add(List.of(group, outcome, count))));
    page.append("<h2>Outcomes</h2>").appendTable(List.of("kind", "outcome", "count"), counts);
    page.append("<h2>Setup</h2>")
        .appendTable(
            List.of(),
            report.setup().entrySet().stream()
                .map(entry -> List.of(entry.getKey(), entry.getValue()))
                .toList());
  }
}
