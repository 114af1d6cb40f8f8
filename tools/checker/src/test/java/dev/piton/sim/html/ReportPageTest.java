package dev.piton.sim.html;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.report.Report;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.report.Report.Interval;
import dev.piton.sim.report.Report.Latency;
import dev.piton.sim.report.Report.PromiseResult;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

class ReportPageTest {
  private static final double INFINITE = Latency.INFINITE_MS;
  private static final Latency COMPLETED = new Latency(10, 0, 2, 5, 9, 12, 9, 12);
  private static final Latency FAILED =
      new Latency(4, 4, INFINITE, INFINITE, INFINITE, INFINITE, 0, 0);

  @Test
  void escapesTextInEveryField() {
    String page =
        ReportPage.renderPage(createReport("<b>'\"&%s\ud800\u202e", COMPLETED, COMPLETED));
    assertThat(page)
        .contains("&#60;b&#62;&#39;&#34;&#38;%s\ufffd\ufffd")
        .doesNotContain("<b>", "\ud800", "\u202e");
  }

  @Test
  void plotsFaultsAndTiersWithoutScriptsOrLinks() {
    assertThat(ReportPage.renderPage(createReport("cat", COMPLETED, COMPLETED)))
        .contains(
            "<rect class='fault'", "Hit rate", "Store load", "CPU, cores", "cat in region cat")
        .doesNotContain("<script", "href", "src=", "url(");
  }

  @Test
  void leavesAGapWhereNoJobCompleted() {
    assertThat(ReportPage.renderPage(createReport("cat", COMPLETED, FAILED)))
        .containsPattern("class='series color0' d='M[0-9. ]+h0\nM[0-9. ]+h0\n'");
  }

  @Test
  void rendersARunWithoutAnyResult() {
    assertThat(ReportPage.renderPage(createReport("cat", FAILED, FAILED)))
        .contains("<td>infinite</td>")
        .doesNotContain("NaN", "Infinity", "1000000000");
  }

  @Property(seed = "1", tries = 300)
  void axesCoverTheirValuesWithFewTicks(@ForAll @DoubleRange(min = 0.01, max = 1e8) double value) {
    for (Axis axis :
        List.of(Axis.createLinear(List.of(value)), Axis.createLogarithmic(List.of(value)))) {
      assertThat(axis.ticks()).hasSizeBetween(2, 7);
      assertThat(value).isBetween(axis.ticks().getFirst() * 0.999, axis.ticks().getLast() * 1.001);
      assertThat(axis.getFraction(value)).isBetween(0.0, 1.0);
    }
  }

  /** Returns a report of 3 seconds with {@code text} in every string. */
  private static Report createReport(String text, Latency latency, Latency middleLatency) {
    Map<String, Latency> operations = Map.of(text, latency);
    Map<String, Double> rates =
        Map.of(text, 1.0, "cpu_cores", 0.5, "hit_rate", 0.0, "requests_per_second", 40.0);
    Map<String, Map<String, Double>> tiers = Map.of(text, rates, "store", rates);
    return new Report(
        false,
        1,
        List.of(text),
        List.of(text),
        Map.of(text, new PromiseResult(1, List.of(text))),
        Map.of(text, text),
        3,
        10,
        1,
        0,
        operations,
        Map.of(text, operations),
        Map.of(text, operations),
        Map.of(),
        COMPLETED,
        COMPLETED,
        Map.of(text, Map.of(text, 1L)),
        List.of(new FaultResult(1000, 9000, text, text, List.of(text), null, 5.0, 7, operations)),
        List.of(),
        tiers,
        List.of(
            new Interval(0, operations, tiers),
            new Interval(1, Map.of(text, middleLatency), Map.of()),
            new Interval(2, operations, tiers)));
  }
}
