package dev.piton.sim.check;

import static dev.piton.sim.check.Promise.DURABILITY;
import static dev.piton.sim.check.Promise.MONOTONIC_MAIN;
import static dev.piton.sim.check.ScriptedHistory.OTHER_TEXT;
import static dev.piton.sim.check.ScriptedHistory.SECOND_TEXT;
import static dev.piton.sim.check.ScriptedHistory.createAdd;
import static dev.piton.sim.check.ScriptedHistory.createCall;
import static dev.piton.sim.check.ScriptedHistory.createCat;
import static dev.piton.sim.check.ScriptedHistory.createFailedCat;
import static dev.piton.sim.check.ScriptedHistory.createLanded;
import static dev.piton.sim.check.ScriptedHistory.createPosition;
import static dev.piton.sim.check.ScriptedHistory.createUnlanded;
import static dev.piton.sim.check.ScriptedHistory.getAddedText;
import static dev.piton.sim.check.ScriptedHistory.writeHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import dev.piton.sim.trace.ScriptedEdit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first history has the merges and the audit. The second's clock is 100 s ahead. */
class UnknownOffsetTest {
  private static final long OFFSET_MILLIS = 100_000;
  private static final ScriptedEdit WRITE_X = createAdd("a/x", 1);
  private static final ScriptedEdit WRITE_C = createAdd("c", 2);
  private static final Merge[] MERGES = {
    createLanded(20, 2, 3, WRITE_C), createLanded(200, 3, 4, WRITE_X)
  };

  /** Proves that the second clock is at most {@link #OFFSET_MILLIS} and 20 ms ahead. */
  private static final Read ANCHOR = createCat(OFFSET_MILLIS + 30, "b/y", 3L, OTHER_TEXT);

  @TempDir static Path repository;
  @TempDir Path directory;

  @BeforeAll
  static void createGitRepository() throws Exception {
    ScriptedHistory.createRepository(repository);
  }

  @Test
  void judgesCatWithoutSequenceByItsContent() throws IOException {
    assertThat(findViolations(4, MERGES, ANCHOR, createOldCat(225))).isEmpty();
    assertThat(findViolations(4, MERGES, ANCHOR, createOldCat(235)))
        .containsExactly(MONOTONIC_MAIN);
    // The stale cat by itself is a fresh one on a clock that is further ahead.
    assertThat(findViolations(4, MERGES, createOldCat(235))).isEmpty();
  }

  @Test
  void countsContentOfCatAsSeen() throws IOException {
    Path history =
        writeHistory(
            directory.resolve("history"),
            3L,
            createUnlanded(20, 2, 3, Outcome.UNKNOWN, WRITE_X),
            createCat(40, "a/x", null, getAddedText(WRITE_X)),
            createCat(51, "b/y", 2L, OTHER_TEXT));

    assertThat(ScriptedHistory.findViolatedPromises(repository, List.of(history), Duration.ZERO))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void judgesResultThatIsCorrectBeforeAndAfterButNotBetween() throws IOException {
    ScriptedEdit delete = new ScriptedEdit("d", ScriptedEdit.Action.DELETE, 0, 0);
    Merge[] merges = {
      MERGES[0],
      createLanded(200, 3, 4, createAdd("d", 3)),
      new Merge(
          createCall(600, Outcome.OK),
          "key5",
          4,
          List.of(delete),
          0,
          1,
          createPosition(5),
          List.of(),
          List.of(),
          0)
    };
    Read laterAnchor = createCat(OFFSET_MILLIS + 195, "b/y", 3L, OTHER_TEXT);

    for (long millis : new long[] {100, 225, 400, 580, 700}) {
      Read absent = createFailedCat(OFFSET_MILLIS + millis, "d", null, Outcome.NOT_FOUND);
      assertThat(findViolations(5, merges, ANCHOR, laterAnchor, absent))
          .as("at %d ms", millis)
          .isEqualTo(millis == 400 ? List.of(MONOTONIC_MAIN) : List.of());
    }
  }

  @Test
  void judgesConflictAsReadOfMain() throws IOException {
    ScriptedEdit edit = createAdd("a/x", 5);
    Merge conflict = createUnlanded(OFFSET_MILLIS + 100, 2, 9, Outcome.CONFLICT, edit);

    assertThat(findViolations(4, MERGES, conflict)).isEmpty();
    assertThat(findViolations(4, MERGES, conflict, createOldCat(120)))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void rejectsLostMergeOfOtherMachine() throws IOException {
    Read beforeCommit = createCat(OFFSET_MILLIS + 10, "b/y", 2L, OTHER_TEXT);
    Merge lost = createLanded(OFFSET_MILLIS + 400, 4, 5, createAdd("e", 4));

    assertThat(findViolations(4, MERGES, beforeCommit, lost)).containsExactly(DURABILITY);
  }

  @Test
  void reportsImpliedOffsetAndMachineWithoutAnchor() throws IOException {
    Report report =
        ReportBuilder.buildReport(
            repository,
            writeHistories(4, MERGES, ANCHOR, createOldCat(200)),
            ClockAssumptions.UNKNOWN_OFFSETS);

    assertThat(report.clockOffsets().getLast().minMs())
        .isCloseTo(OFFSET_MILLIS - 10.0, within(1.0));
    assertThat(report.clockOffsets().getLast().maxMs())
        .isCloseTo(OFFSET_MILLIS + 20.0, within(1.0));
    assertThat(String.join("\n", report.warnings()))
        .contains("at least 99990 ms ahead", "history_count=1 have neither");
  }

  private static Read createOldCat(long startMillis) {
    return createCat(OFFSET_MILLIS + startMillis, "a/x", null, SECOND_TEXT);
  }

  private List<Promise> findViolations(long tip, Merge[] merges, HistoryRecord... others)
      throws IOException {
    return ScriptedHistory.findViolatedPromises(
        repository, writeHistories(tip, merges, others), null);
  }

  private List<Path> writeHistories(long tip, Merge[] merges, HistoryRecord... others)
      throws IOException {
    return List.of(
        writeHistory(directory.resolve("one"), tip, merges),
        writeHistory(directory.resolve("two"), null, others));
  }
}
