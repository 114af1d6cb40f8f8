package dev.piton.sim.check;

import static dev.piton.sim.check.ScriptedHistory.SECOND_TEXT;
import static dev.piton.sim.check.ScriptedHistory.createAdd;
import static dev.piton.sim.check.ScriptedHistory.createCat;
import static dev.piton.sim.check.ScriptedHistory.createRepository;
import static dev.piton.sim.check.ScriptedHistory.createUnlanded;
import static dev.piton.sim.check.ScriptedHistory.findViolatedPromises;
import static dev.piton.sim.check.ScriptedHistory.writeHistory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Observation.Source;
import dev.piton.sim.history.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * In each history, sequence 3 lands without an acknowledgement, so that only one response discloses
 * it.
 */
class ObservationCheckTest {
  private static final HistoryRecord LAND =
      createUnlanded(20, 2, 3, Outcome.UNKNOWN, createAdd("a/x", 1));
  private static final HistoryRecord READ_OF_SEQUENCE_2 = createCat(100, "a/x", 2L, SECOND_TEXT);

  @TempDir static Path repository;
  @TempDir Path directory;

  @BeforeAll
  static void createGitRepository() throws Exception {
    createRepository(repository);
  }

  @ParameterizedTest
  @EnumSource(Source.class)
  void readMustIncludeAnEarlierObservation(Source source) throws IOException {
    assertThat(findViolations(LAND, observeSequence(source, 95, 3), READ_OF_SEQUENCE_2)).isEmpty();
    assertThat(findViolations(LAND, observeSequence(source, 50, 3), READ_OF_SEQUENCE_2))
        .containsExactly(Promise.MONOTONIC_MAIN);
  }

  @ParameterizedTest
  @EnumSource(Source.class)
  void onlyAReadOfMainMustBeCurrent(Source source) throws IOException {
    assertThat(
            findViolations(
                LAND, observeSequence(Source.STATUS, 50, 3), observeSequence(source, 100, 2)))
        .hasSize(source == Source.MAIN || source == Source.REBASE ? 1 : 0);
  }

  @Test
  void readMustIncludeTheCauseOfAnEarlierConflict() throws IOException {
    assertThat(
            findViolations(
                LAND,
                createUnlanded(50, 2, 9, Outcome.CONFLICT, createAdd("a/x", 5)),
                READ_OF_SEQUENCE_2))
        .containsExactly(Promise.MONOTONIC_MAIN);
  }

  private static Observation observeSequence(Source source, long startMillis, long sequence) {
    return new Observation(
        "region-1", source, startMillis * 1000, (startMillis + 10) * 1000, sequence);
  }

  private List<Promise> findViolations(HistoryRecord... records) throws IOException {
    return findViolatedPromises(
        repository,
        List.of(writeHistory(directory.resolve("history"), 3L, records)),
        Duration.ZERO);
  }
}
