package dev.piton.sim.check;

import static dev.piton.sim.check.Promise.ATOMIC_STACK;
import static dev.piton.sim.check.Promise.COMPLETE_WATCH;
import static dev.piton.sim.check.Promise.DURABILITY;
import static dev.piton.sim.check.Promise.EXACT_CONTENT;
import static dev.piton.sim.check.Promise.EXPLICIT_FAILURE;
import static dev.piton.sim.check.Promise.MONOTONIC_MAIN;
import static dev.piton.sim.check.ScriptedHistory.OTHER_TEXT;
import static dev.piton.sim.check.ScriptedHistory.SECOND_TEXT;
import static dev.piton.sim.check.ScriptedHistory.createAdd;
import static dev.piton.sim.check.ScriptedHistory.createCall;
import static dev.piton.sim.check.ScriptedHistory.createCat;
import static dev.piton.sim.check.ScriptedHistory.createCheckout;
import static dev.piton.sim.check.ScriptedHistory.createLanded;
import static dev.piton.sim.check.ScriptedHistory.createPosition;
import static dev.piton.sim.check.ScriptedHistory.getAddedText;
import static dev.piton.sim.check.ScriptedHistory.hashText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Draft;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.HistoryRecord.WatchEvent;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DraftAndWatchCheckerTest {
  private static final ScriptedEdit WRITE_X = createAdd("a/x", 1);
  private static final ScriptedEdit WRITE_Y = createAdd("b/y", 2);
  private static final List<List<ScriptedEdit>> STACK =
      new TraceEvent.Merge(0, 0, 0, List.of(WRITE_X, WRITE_Y), 2, null).splitDrafts();
  private static final String BOTTOM_X = getAddedText(WRITE_X);
  private static final String TOP_X =
      new String(STACK.getLast().getLast().applyTo(BOTTOM_X.getBytes(UTF_8)), UTF_8);
  private static final String TOP_Y = getAddedText(WRITE_Y);

  @TempDir static Path repository;
  @TempDir Path directory;

  @BeforeAll
  static void createGitRepository() throws Exception {
    ScriptedHistory.createRepository(repository);
  }

  @Test
  void acceptsLandedStackAndReadsOfItsDrafts() throws IOException {
    assertThat(TOP_X).isNotEqualTo(BOTTOM_X);
    assertThat(
            findViolations(
                4,
                createStack(Outcome.OK, 3, 4),
                createDraftRead(0, Outcome.OK, BOTTOM_X, OTHER_TEXT),
                createDraftRead(1, Outcome.OK, TOP_X, TOP_Y),
                createDraftRead(1, Outcome.REFUSED, "", ""),
                createCat(80, "a/x", 4L, TOP_X)))
        .isEmpty();
  }

  @Test
  void acceptsUnknownStackThatLandedWholeOrNotAtAll() throws IOException {
    assertThat(findViolations(2, createStack(Outcome.UNKNOWN, 3, 4))).isEmpty();
    assertThat(findViolations(4, createStack(Outcome.UNKNOWN, 3, 4))).isEmpty();
  }

  @Test
  void rejectsStackThatLandedPartlyOrInterleaved() throws IOException {
    assertThat(findViolations(3, createStack(Outcome.UNKNOWN, 3, 4))).containsExactly(ATOMIC_STACK);
    assertThat(
            findViolations(
                5, createStack(Outcome.UNKNOWN, 3, 5), createLanded(20, 2, 4, createAdd("c", 3))))
        .containsExactly(ATOMIC_STACK);
  }

  @Test
  void rejectsStackWhoseTopDraftOverwroteAChange() throws IOException {
    assertThat(
            findViolations(
                5, createLanded(5, 2, 3, createAdd("b/y", 9)), createStack(Outcome.OK, 4, 5)))
        .containsExactly(ATOMIC_STACK);
  }

  @Test
  void rejectsTipInsideStack() throws IOException {
    assertThat(findViolations(4, createStack(Outcome.OK, 3, 4), createCat(25, "a/x", 3L, BOTTOM_X)))
        .containsExactly(ATOMIC_STACK);
  }

  @Test
  void rejectsLostStackAndRejectedStackThatLanded() throws IOException {
    assertThat(findViolations(3, createStack(Outcome.OK, 3, 4))).contains(DURABILITY);
    assertThat(findViolations(4, createStack(Outcome.REFUSED, 3, 4)))
        .containsExactly(EXPLICIT_FAILURE);
  }

  @Test
  void rejectsDraftThatIsLostOrHasOtherFiles() throws IOException {
    Merge stack = createStack(Outcome.REFUSED, 3, 4);
    assertThat(findViolations(2, stack, createDraftRead(0, Outcome.NOT_FOUND, "", "")))
        .containsExactly(DURABILITY);
    assertThat(findViolations(2, stack, createDraftRead(0, Outcome.OK, BOTTOM_X, TOP_Y)))
        .containsExactly(EXACT_CONTENT);
    assertThat(findViolations(2, stack, createDraftRead(1, Outcome.OK, BOTTOM_X, TOP_Y)))
        .containsExactly(EXACT_CONTENT);
    assertThat(findViolations(2, stack, createDraftRead(1, Outcome.FAILED, "", "")))
        .containsExactly(EXPLICIT_FAILURE);
  }

  /** Sequences 1, 2, 3 and 5 touch a/x; 1 and 4 touch b/y. An "h" marks a heartbeat. */
  @ParameterizedTest
  @CsvSource({
    "a, h1 2 3 h4 h3 5 h5, true",
    "b/y, h1 h3 4 h5, true",
    "'', 2 3 4 5, true",
    "absent, h5, true",
    "a, 2 5, false",
    "a, 2 h3, false",
    "a, 3 2, false",
    "a, 2 3 3, false",
    "a, 2 3 4, false",
    "'', 2 3 4 5 6, false",
    "absent, h6, false"
  })
  void acceptsOnlyTheMatchingEventsInOrder(String path, String script, boolean isCorrect)
      throws IOException {
    List<WatchEvent> events = new ArrayList<>();
    for (String word : script.split(" ", -1)) {
      events.add(
          new WatchEvent(
              100_000,
              Long.parseLong(word.replace("h", "")),
              word.startsWith("h") ? null : "id" + word));
    }
    assertThat(
            findViolations(
                5,
                createLanded(20, 2, 3, WRITE_X),
                createLanded(40, 3, 4, WRITE_Y),
                createLanded(60, 4, 5, createAdd("a/x", 7)),
                new Watch(createCall(10, Outcome.OK), List.of(path), 1, events, 1)))
        .isEqualTo(isCorrect ? List.of() : List.of(COMPLETE_WATCH));
  }

  @Test
  void rejectsEventOfAnotherChangesetAndReadOlderThanAnEvent() throws IOException {
    Merge landed = createLanded(20, 2, 3, WRITE_X);
    assertThat(
            findViolations(3, landed, createWatch(Outcome.OK, new WatchEvent(22_000, 3, "other"))))
        .containsExactly(COMPLETE_WATCH);
    assertThat(
            findViolations(
                3,
                landed,
                createWatch(Outcome.OK, new WatchEvent(22_000, 3, "id3")),
                createCat(25, "a/x", 2L, SECOND_TEXT)))
        .containsExactly(MONOTONIC_MAIN);
  }

  @Test
  void rejectsWatchThatStallsOrIsRejected() throws IOException {
    assertThat(findViolations(2, createWatch(Outcome.TIMEOUT))).containsExactly(EXPLICIT_FAILURE);
    assertThat(findViolations(2, createWatch(Outcome.NOT_FOUND))).containsExactly(COMPLETE_WATCH);
  }

  private static Watch createWatch(Outcome outcome, WatchEvent... events) {
    return new Watch(createCall(10, outcome), List.of("a"), 2, List.of(events), 1);
  }

  /** An audit that reaches the given sequences finds the drafts there. */
  private static Merge createStack(Outcome outcome, long bottomSequence, long topSequence) {
    List<Draft> drafts =
        List.of(
            new Draft("key" + bottomSequence, STACK.getFirst(), hashText(BOTTOM_X), "bottom"),
            new Draft(
                "key" + topSequence, STACK.getLast(), hashText(TOP_X) + hashText(TOP_Y), "top"));
    return new Merge(
        createCall(20, outcome),
        "stack",
        2,
        List.of(WRITE_X, WRITE_Y),
        0,
        1,
        outcome == Outcome.OK ? createPosition(topSequence) : null,
        List.of(),
        drafts,
        0);
  }

  private static DraftRead createDraftRead(
      int draftIndex, Outcome outcome, String textX, String textY) {
    Read checkout = createCheckout(0, List.of("a", "b"), 0, Map.of("a/x", textX, "b/y", textY));
    return new DraftRead(
        createCall(25, outcome),
        "stack",
        draftIndex,
        checkout.paths(),
        checkout.digest(),
        checkout.fileCount());
  }

  private List<Promise> findViolations(long tip, HistoryRecord... records) throws IOException {
    Path history = ScriptedHistory.writeHistory(directory.resolve("history"), tip, records);
    return ScriptedHistory.findViolatedPromises(repository, List.of(history), Duration.ZERO);
  }
}
