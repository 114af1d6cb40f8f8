package dev.piton.sim.check;

import static dev.piton.sim.check.Promise.DURABILITY;
import static dev.piton.sim.check.Promise.EXACT_CONTENT;
import static dev.piton.sim.check.Promise.EXPLICIT_FAILURE;
import static dev.piton.sim.check.Promise.LINEAR_HISTORY;
import static dev.piton.sim.check.Promise.MONOTONIC_MAIN;
import static dev.piton.sim.check.ScriptedHistory.FIRST_TEXT;
import static dev.piton.sim.check.ScriptedHistory.SECOND_TEXT;
import static dev.piton.sim.check.ScriptedHistory.createAdd;
import static dev.piton.sim.check.ScriptedHistory.createBlame;
import static dev.piton.sim.check.ScriptedHistory.createCall;
import static dev.piton.sim.check.ScriptedHistory.createCat;
import static dev.piton.sim.check.ScriptedHistory.createCheckout;
import static dev.piton.sim.check.ScriptedHistory.createFailedCat;
import static dev.piton.sim.check.ScriptedHistory.createLanded;
import static dev.piton.sim.check.ScriptedHistory.createRepository;
import static dev.piton.sim.check.ScriptedHistory.createUnlanded;
import static dev.piton.sim.check.ScriptedHistory.getAddedText;
import static dev.piton.sim.check.ScriptedHistory.writeHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.sim.SimJson;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.NodeExit;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.Report.Latency;
import dev.piton.sim.report.ReportBuilder;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.ScriptedEdit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final ScriptedEdit WRITE_X = createAdd("a/x", 1);
  private static final ScriptedEdit WRITE_Y = createAdd("b/y", 2);

  @TempDir static Path repository;
  @TempDir Path directory;

  @BeforeAll
  static void createGitRepository() throws Exception {
    createRepository(repository);
  }

  @Test
  void acceptsCorrectHistory() throws IOException {
    assertThat(
            findViolations(
                4,
                createCat(10, "a/x", 2L, SECOND_TEXT),
                createBlame(10, "a/x", 2, 1, 1, 1, 2, 1, 1),
                createLanded(20, 2, 3, WRITE_X),
                createCat(25, "a/x", 2L, SECOND_TEXT),
                createCat(25, "a/x", null, getAddedText(WRITE_X)),
                createUnlanded(40, 2, 9, Outcome.CONFLICT, createAdd("a/x", 5)),
                createLanded(60, 1, 4, WRITE_Y),
                createFailedCat(80, "a/absent", null, Outcome.NOT_FOUND),
                createFailedCat(80, "a", null, Outcome.INVALID),
                createFailedCat(80, "a/x", null, Outcome.REFUSED),
                createCheckout(
                    80,
                    List.of("a", "a/x", "b"),
                    4,
                    Map.of("a/x", getAddedText(WRITE_X), "b/y", getAddedText(WRITE_Y)))))
        .isEmpty();
  }

  @Test
  void checksContentOfSampleAndNamesOfOtherFiles() throws IOException {
    String text = getAddedText(WRITE_X);
    for (int sample = 0; sample < ReadPlan.SAMPLE_COUNT; sample++) {
      Merge merge = createLanded(20, 2, 3, WRITE_X);
      assertThat(
              findViolations(
                  3,
                  createLarge(10, 2, sample, "a/x", SECOND_TEXT),
                  merge,
                  createLarge(40, 3, sample, "a/x", text)))
          .isEmpty();
      assertThat(findViolations(3, merge, createLarge(40, 3, sample, "a/x", SECOND_TEXT)))
          .isEqualTo(
              ContentDigest.isInSample("a/x", sample) ? List.of(Promise.EXACT_CONTENT) : List.of());
      assertThat(findViolations(3, merge, createLarge(40, 3, sample, "a/z", text)))
          .containsExactly(Promise.EXACT_CONTENT);
    }
  }

  /** Returns a job that selected {@code a}, and found one file there. */
  private static Read createLarge(
      long startMillis, long sequence, int sample, String path, String text) {
    ContentDigest digest = new ContentDigest();
    if (ContentDigest.isInSample(path, sample)) {
      digest.addFile(path, ContentDigest.Mode.FILE, ScriptedHistory.hashText(text), 0);
    } else {
      digest.addName(path);
    }
    return new Read(
        ScriptedHistory.createCall(startMillis, Outcome.OK),
        Operation.LARGE,
        List.of("a"),
        null,
        ScriptedHistory.createPosition(sequence),
        digest.getSum(),
        1,
        0,
        null,
        new HistoryRecord.Large(
            new ReadPlan(ReadPlan.Pattern.TENTH, ReadPlan.Access.MOUNT, sample), 0));
  }

  @Test
  void acceptsUnknownOutcomeWhetherOrNotItLanded() throws IOException {
    Merge unknown = createUnlanded(20, 2, 3, Outcome.UNKNOWN, WRITE_X);
    assertThat(findViolations(2, unknown, createCat(50, "a/x", 2L, SECOND_TEXT))).isEmpty();
    assertThat(
            findViolations(
                3,
                unknown,
                createCat(50, "a/x", 2L, SECOND_TEXT),
                createCat(70, "a/x", 3L, getAddedText(WRITE_X))))
        .isEmpty();
  }

  @Test
  void reportsOnlyProvenViolationsIfMainWasNotReadBack() throws IOException {
    HistoryRecord[] records = {
      createUnlanded(20, 2, 3, Outcome.UNKNOWN, WRITE_X),
      createCat(40, "a/x", 3L, getAddedText(WRITE_X)),
      createCat(40, "a/x", null, getAddedText(WRITE_X)),
      createUnlanded(50, 2, 9, Outcome.CONFLICT, createAdd("a/x", 5)),
      createLanded(60, 3, 4, WRITE_Y),
      createCat(80, "a/x", 4L, getAddedText(WRITE_X))
    };
    Path unaudited = writeHistory(directory.resolve("unaudited"), null, records);
    assertThat(findViolations(List.of(unaudited), Duration.ZERO)).isEmpty();

    Path wrong =
        writeHistory(directory.resolve("wrong"), null, createCat(90, "a/x", 2L, "corrupt"));
    assertThat(findViolations(List.of(unaudited, wrong), Duration.ZERO))
        .containsExactly(EXACT_CONTENT, MONOTONIC_MAIN);
  }

  @Test
  void stopsComparingContentAtTheMergeOfAMissingHistory() throws IOException {
    HistoryRecord[] records = {
      createCat(40, "a/x", 3L, getAddedText(WRITE_X)),
      createLanded(60, 3, 4, WRITE_Y),
      createCat(80, "a/x", 4L, getAddedText(WRITE_X))
    };
    assertThat(findViolations(4, records)).containsExactly(LINEAR_HISTORY);
    Path withoutAuditor = writeHistory(directory.resolve("no-auditor"), null, records[0]);
    assertThat(findViolations(List.of(withoutAuditor), Duration.ZERO)).isEmpty();
  }

  @Test
  void rejectsAcknowledgedMergeThatIsLost() throws IOException {
    assertThat(findViolations(2, createLanded(20, 2, 3, WRITE_X))).containsExactly(DURABILITY);
  }

  @Test
  void rejectsAcknowledgedMergeThatIsReplaced() throws IOException {
    Merge replaced =
        new Merge(
            createCall(20, Outcome.OK),
            "replaced",
            2,
            List.of(WRITE_Y),
            0,
            1,
            new Position(3, "other"),
            List.of(),
            List.of(),
            0);
    assertThat(findViolations(3, replaced, createUnlanded(15, 2, 3, Outcome.UNKNOWN, WRITE_X)))
        .containsExactly(DURABILITY);
  }

  @Test
  void rejectsMergeThatOverwritesChangeSinceItsBase() throws IOException {
    assertThat(
            findViolations(
                4, createLanded(20, 2, 3, WRITE_X), createLanded(40, 2, 4, createAdd("a/x", 5))))
        .containsExactly(LINEAR_HISTORY);
  }

  @Test
  void rejectsMergeThatOverwritesImportedCommit() throws IOException {
    assertThat(findViolations(3, createLanded(20, 1, 3, WRITE_X))).containsExactly(LINEAR_HISTORY);
  }

  @Test
  void requiresConflictBetweenFileAndDirectoryInEitherOrder() throws IOException {
    assertThat(
            findViolations(
                4,
                createLanded(20, 2, 3, createAdd("e", 1)),
                createLanded(40, 2, 4, createAdd("e/c", 1))))
        .containsExactly(LINEAR_HISTORY);
    assertThat(
            findViolations(
                4,
                createLanded(20, 2, 3, createAdd("e/c", 1)),
                createLanded(40, 2, 4, createAdd("e", 1))))
        .containsExactly(LINEAR_HISTORY);
    assertThat(
            findViolations(
                4,
                createLanded(20, 2, 3, createAdd("e", 1)),
                createLanded(40, 2, 4, createAdd("e-x", 1))))
        .isEmpty();
  }

  @Test
  void rejectsConflictWithoutCause() throws IOException {
    assertThat(
            findViolations(
                3,
                createLanded(20, 2, 3, WRITE_X),
                createUnlanded(40, 2, 9, Outcome.CONFLICT, WRITE_Y)))
        .containsExactly(LINEAR_HISTORY);
  }

  @Test
  void rejectsConflictWhoseCauseWasSentLater() throws IOException {
    assertThat(
            findViolations(
                3,
                createUnlanded(20, 2, 9, Outcome.CONFLICT, createAdd("a/x", 5)),
                createLanded(40, 2, 3, WRITE_X)))
        .containsExactly(LINEAR_HISTORY);
  }

  @Test
  void acceptsRejectionOnlyOfInvalidChange() throws IOException {
    assertThat(
            findViolations(
                2,
                createUnlanded(
                    20,
                    2,
                    9,
                    Outcome.INVALID,
                    new ScriptedEdit("absent", ScriptedEdit.Action.DELETE, 0, 0)),
                createUnlanded(20, 2, 8, Outcome.INVALID, createAdd("a", 1)),
                createUnlanded(20, 2, 7, Outcome.INVALID, createAdd("../x", 1))))
        .isEmpty();
    assertThat(findViolations(2, createUnlanded(20, 2, 9, Outcome.INVALID, WRITE_X)))
        .containsExactly(LINEAR_HISTORY);
  }

  @Test
  void rejectsChangesetThatNoClientSent() throws IOException {
    assertThat(findViolations(3)).containsExactly(LINEAR_HISTORY);
  }

  @Test
  void rejectsCheckoutThatMixesTwoChangesets() throws IOException {
    assertThat(
            findViolations(
                4,
                createLanded(20, 2, 3, WRITE_X),
                createLanded(40, 3, 4, WRITE_Y),
                createCheckout(
                    60,
                    List.of("a", "b"),
                    4,
                    Map.of("a/x", SECOND_TEXT, "b/y", getAddedText(WRITE_Y)))))
        .containsExactly(EXACT_CONTENT);
  }

  @Test
  void rejectsCheckoutThatLacksFile() throws IOException {
    assertThat(findViolations(2, createCheckout(10, List.of(), 2, Map.of("a/x", SECOND_TEXT))))
        .containsExactly(EXACT_CONTENT);
  }

  @Test
  void rejectsWrongBytesWithOrWithoutNamedChangeset() throws IOException {
    assertThat(findViolations(2, createCat(10, "a/x", 2L, FIRST_TEXT)))
        .containsExactly(EXACT_CONTENT);
    assertThat(findViolations(2, createCat(10, "a/x", null, "corrupt")))
        .containsExactly(EXACT_CONTENT);
  }

  @Test
  void rejectsNotFoundForExistingFile() throws IOException {
    assertThat(findViolations(2, createFailedCat(10, "a/x", 2L, Outcome.NOT_FOUND)))
        .containsExactly(EXACT_CONTENT);
  }

  @Test
  void rejectsBlameThatIsTooOldTooNewOrTooShort() throws IOException {
    for (long[] ranges : new long[][] {{3, 1}, {3, 2}, {1, 1, 1, 2}}) {
      assertThat(findViolations(2, createBlame(10, "a/x", 2, ranges)))
          .containsExactly(EXACT_CONTENT);
    }
  }

  @Test
  void rejectsReadOfMainThatMissesAcknowledgedMerge() throws IOException {
    Merge landed = createLanded(20, 2, 3, createAdd("c", 1));
    assertThat(findViolations(3, landed, createCat(31, "a/x", 2L, SECOND_TEXT)))
        .containsExactly(MONOTONIC_MAIN);
    assertThat(findViolations(3, landed, createFailedCat(31, "c", null, Outcome.NOT_FOUND)))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void rejectsMainThatMovesBackward() throws IOException {
    assertThat(
            findViolations(
                3,
                createUnlanded(20, 2, 3, Outcome.UNKNOWN, WRITE_Y),
                createCat(40, "a/x", 3L, SECOND_TEXT),
                createCat(60, "a/x", 2L, SECOND_TEXT)))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void allowsClockErrorOnlyBetweenMachines() throws IOException {
    Merge landed = createLanded(20, 2, 3, WRITE_Y);
    Read staleRead = createCat(80, "a/x", 2L, SECOND_TEXT);
    List<Path> twoMachines =
        List.of(
            writeHistory(directory.resolve("one"), 3L, landed),
            writeHistory(directory.resolve("two"), null, staleRead));
    assertThat(findViolations(twoMachines, Duration.ofMillis(100))).isEmpty();
    assertThat(findViolations(twoMachines, Duration.ofMillis(10))).containsExactly(MONOTONIC_MAIN);
    assertThat(
            findViolations(
                List.of(writeHistory(directory.resolve("both"), 3L, landed, staleRead)),
                Duration.ofMillis(100)))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void rejectsRejectedMergeThatLanded() throws IOException {
    assertThat(findViolations(3, createUnlanded(20, 2, 3, Outcome.REFUSED, WRITE_X)))
        .containsExactly(EXPLICIT_FAILURE);
  }

  @Test
  void rejectsJobThatNeverEnds() throws IOException {
    assertThat(findViolations(2, createFailedCat(10, "a/x", null, Outcome.TIMEOUT)))
        .containsExactly(EXPLICIT_FAILURE);
  }

  @Test
  void requiresRepeatedReadOfKnownIdUnlessItsCachesFailed() throws IOException {
    Read first = createCat(10, "a/x", 2L, SECOND_TEXT);
    Read repeated = createFailedCat(50, "a/x", 2L, Outcome.REFUSED);
    assertThat(
            findViolations(
                2,
                first,
                repeated,
                new Fault(30_000, 90_000, "partition", "region:0", List.of(), null)))
        .containsExactly(EXPLICIT_FAILURE);
    assertThat(
            findViolations(
                2, first, repeated, new Fault(30_000, 90_000, "kill", "region:0", List.of(), null)))
        .isEmpty();
  }

  @Test
  void reportCountsErrorsAsInfiniteAndFailsRunWithTooFewResults() throws IOException {
    Read rejected = createFailedCat(10, "a/x", null, Outcome.REFUSED);
    Path history =
        writeHistory(
            directory.resolve("history"),
            2L,
            rejected,
            rejected,
            createCat(10, "a/x", 2L, SECOND_TEXT));
    Report report =
        ReportBuilder.buildReport(repository, List.of(history), ClockAssumptions.SINGLE_CLOCK);
    Latency cat = report.operations().get("cat");
    assertThat(cat.errorCount()).isEqualTo(2);
    assertThat(cat.p50Ms()).isEqualTo(Latency.INFINITE_MS);
    assertThat(cat.completedMaxMs()).isBetween(10.0, 10.02);
    assertThat(report.violationCount()).isZero();
    assertThat(report.passed()).isFalse();
    assertThat(SimJson.MAPPER.valueToTree(report).at("/operations/merge").propertyNames())
        .contains("count", "error_count", "p50_ms", "p99_ms", "max_ms");
  }

  @Test
  void reportFailsRunWithDeadNode() throws IOException {
    Path history =
        writeHistory(
            directory.resolve("history"),
            2L,
            createCat(10, "a/x", 2L, SECOND_TEXT),
            new NodeExit(500_001, "store-2", 134, "store-2.log", "SIGSEGV"));

    Report report =
        ReportBuilder.buildReport(repository, List.of(history), ClockAssumptions.SINGLE_CLOCK);

    assertThat(report.passed()).isFalse();
    assertThat(report.failures())
        .singleElement()
        .asString()
        .contains("node=store-2 was dead at_ms=500", "exit_code=134", "SIGSEGV");
  }

  @Test
  void rejectsTruncatedHistory() throws IOException {
    Path history = writeHistory(directory.resolve("history"), 2L);
    byte[] bytes = Files.readAllBytes(history);
    Files.write(history, Arrays.copyOf(bytes, bytes.length / 2));
    assertThatThrownBy(() -> findViolations(List.of(history), Duration.ZERO))
        .hasMessageContaining("is truncated");
  }

  private List<Promise> findViolations(long tip, HistoryRecord... records) throws IOException {
    return findViolations(
        List.of(writeHistory(directory.resolve("history"), tip, records)), Duration.ZERO);
  }

  private static List<Promise> findViolations(List<Path> histories, Duration clockError)
      throws IOException {
    return ScriptedHistory.findViolatedPromises(repository, histories, clockError);
  }
}
