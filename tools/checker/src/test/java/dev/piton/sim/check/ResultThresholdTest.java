package dev.piton.sim.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.RateCriterion;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultThresholdTest {
  private static final int JOB_COUNT = 2000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false,2,true", "false,3,false", "true,1000,true", "true,1001,false"})
  void toleratesManyErrorsOnlyUnderFaults(boolean hasFault, int errorCount, boolean expectedPass)
      throws Exception {
    List<HistoryRecord> records = createJobs(errorCount);
    if (hasFault) {
      records.add(new Fault(1000, 2000, "kill", "store-leader", List.of("store-0"), null));
    }
    Report report = buildReport(records);
    assertThat(report.violationCount()).isZero();
    assertThat(report.passed()).isEqualTo(expectedPass);
  }

  @Test
  void failsARunWithAnUninspectedJobAndKeepsItsLatency() throws Exception {
    List<HistoryRecord> records = createJobs(0);
    records.add(ScriptedHistory.createFailedCat(1, "b/y", null, Outcome.UNINSPECTED));
    Report report = buildReport(records);
    assertThat(report.violationCount()).isZero();
    assertThat(report.passed()).isFalse();
    assertThat(report.failures()).singleElement().asString().contains("job_count=1 were not");
    assertThat(report.operations().values()).allMatch(latency -> latency.errorCount() == 0);
    assertThat(report.counts().get("cat")).containsEntry("uninspected", 1L);
  }

  private Report buildReport(List<HistoryRecord> records) throws Exception {
    Path repository = directory.resolve("repository");
    ScriptedHistory.createRepository(repository);
    Path history =
        ScriptedHistory.writeHistory(
            directory.resolve("history"), 2L, records.toArray(HistoryRecord[]::new));
    return ReportBuilder.buildReport(repository, List.of(history), ClockAssumptions.SINGLE_CLOCK);
  }

  @Test
  void missesRateOnceErrorsExceedThreshold() {
    RateCriterion criterion = new RateCriterion(Duration.ofMillis(250), JOB_COUNT);
    createJobs(3).forEach(criterion::addRecord);
    assertThat(criterion.isMet()).isFalse();
    assertThat(criterion.isMissedForCertain()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10,true", "9,false"})
  void sustainsRateOnlyWithinP99(int maxP99Millis, boolean expectedMet) {
    RateCriterion criterion = new RateCriterion(Duration.ofMillis(maxP99Millis), JOB_COUNT);
    criterion.addRecord(ScriptedHistory.createCheckout(1, List.of("a"), 2, Map.of()));
    assertThat(criterion.isMet()).isEqualTo(expectedMet);
    assertThat(criterion.isMissedForCertain()).isFalse();
  }

  private static List<HistoryRecord> createJobs(int errorCount) {
    List<HistoryRecord> records = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      records.add(
          index < errorCount
              ? ScriptedHistory.createFailedCat(1, "b/y", null, Outcome.REFUSED)
              : ScriptedHistory.createCat(1, "b/y", 2L, ScriptedHistory.OTHER_TEXT));
    }
    return records;
  }
}
