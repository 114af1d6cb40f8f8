package dev.piton.sim.check;

import dev.piton.sim.history.HistoryReader;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.order.ClockOffset;
import dev.piton.sim.order.RealTimeOrder;
import dev.piton.sim.order.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks histories against every {@link Promise}, in two streaming passes. The first keeps the
 * merges and builds the model. The second checks each job by itself, and collects the times of the
 * jobs that pass, which {@link RealTimeOrder} then checks together. This package uses no code of
 * the server.
 */
public final class HistoryChecker {
  /** Stands for an unknown clock error, and can be added to any time. */
  private static final long UNBOUNDED_MICROS = Long.MAX_VALUE / 4;

  /**
   * A replay's audit begins this long after the trace ends, by the auditor's clock. So even without
   * a stated clock error, a run depends on clocks that agree that well.
   */
  public static final long AUDIT_DELAY_MICROS = 5_000_000;

  /**
   * The outcome of a check.
   *
   * @param failures evidence that the assumed {@link ClockAssumptions} are false
   * @param unanchoredCount the histories whose freshness is checked only up to a constant delay
   */
  public record Result(
      Violations violations,
      List<String> failures,
      List<ClockOffset> clockOffsets,
      long unanchoredCount) {}

  private final HistoryIndex index;
  private final MainModel model;
  private final ReadModel reads;
  private final TipWindows.Sends sends;
  private final long clockErrorMicros;
  private final Violations violations = new Violations();
  private final List<Validator> validators;

  private HistoryChecker(HistoryIndex index, GitHistory git, ClockAssumptions bounds) {
    this.index = index;
    model = new MainModel(git, index);
    reads = new ReadModel(model, new BlameModel(model, git), new SampleModel(model, git));
    sends = TipWindows.Sends.of(index, model);
    Duration maxError = bounds.maxError();
    clockErrorMicros =
        maxError == null ? UNBOUNDED_MICROS : TimeUnit.MICROSECONDS.convert(maxError);
    long auditErrorMicros = maxError == null ? AUDIT_DELAY_MICROS : clockErrorMicros;
    validators =
        List.of(
            new DurabilityValidator(index, auditErrorMicros, violations),
            new LinearHistoryValidator(index, model, violations),
            new ExactContentValidator(model, reads, new DraftModel(index, model), violations),
            new MonotonicMainValidator(model, reads, violations),
            new ExplicitFailureValidator(index, model, violations),
            new AtomicStackValidator(index, model, violations),
            new CompleteWatchValidator(index, model, auditErrorMicros, violations));
  }

  /**
   * Checks the histories of all machines, and of all runs since the import.
   *
   * @param firstPassObserver also gets each record of the first pass, to spare it a pass of its own
   * @param secondPassObserver likewise for the second pass
   */
  public static Result checkHistories(
      Path gitDirectory,
      List<Path> histories,
      ClockAssumptions clockBounds,
      Consumer<HistoryRecord> firstPassObserver,
      Consumer<HistoryRecord> secondPassObserver)
      throws IOException {
    ClockAssumptions bounds = histories.size() == 1 ? ClockAssumptions.SINGLE_CLOCK : clockBounds;
    HistoryIndex index = new HistoryIndex();
    HistoryReader.readHistories(
        histories,
        historyIndex -> firstPassObserver.andThen(record -> index.addRecord(historyIndex, record)));
    List<Timeline> timelines = new ArrayList<>();
    Violations violations;
    try (GitHistory git = new GitHistory(gitDirectory)) {
      HistoryChecker checker = new HistoryChecker(index, git, bounds);
      violations = checker.violations;
      checker.validators.forEach(Validator::checkMain);
      HistoryReader.readHistories(
          histories,
          historyIndex -> {
            timelines.add(new Timeline(index.getMachine(historyIndex)));
            return secondPassObserver.andThen(
                checker.createRecordChecker(historyIndex, timelines.getLast()));
          });
    }
    return checkOrder(timelines, bounds, violations);
  }

  private Consumer<HistoryRecord> createRecordChecker(int historyIndex, Timeline timeline) {
    TipWindows windows =
        new TipWindows(index, model.getImportedCount(), sends, historyIndex, clockErrorMicros);
    TimelineBuilder builder = new TimelineBuilder(model, reads, timeline);
    return record -> {
      switch (record) {
        case Job job ->
            checkJob(
                job, windows.getWindow(job.call().startMicros(), job.call().endMicros()), builder);
        case Observation observation ->
            checkObservation(
                observation,
                windows.getWindow(observation.startMicros(), observation.endMicros()),
                builder);
        case DraftRead read -> validators.forEach(validator -> validator.checkDraftRead(read));
        default -> builder.addRecord(record);
      }
    };
  }

  private void checkJob(Job job, TipWindow window, TimelineBuilder builder) {
    long violationCount = violations.getTotalCount();
    for (Validator validator : validators) {
      switch (job) {
        case Read read -> validator.checkRead(read, window);
        case Merge merge -> validator.checkMerge(merge, window);
        case Watch watch -> validator.checkWatch(watch);
      }
    }
    // A job that is wrong by itself would be reported again, as part of a cycle.
    if (violations.getTotalCount() == violationCount) {
      builder.addJob(job, window);
    }
  }

  private void checkObservation(
      Observation observation, TipWindow window, TimelineBuilder builder) {
    long violationCount = violations.getTotalCount();
    validators.forEach(validator -> validator.checkObservation(observation, window));
    if (violations.getTotalCount() == violationCount) {
      builder.addRecord(observation);
    }
  }

  private static Result checkOrder(
      List<Timeline> timelines, ClockAssumptions bounds, Violations violations) {
    long unanchoredCount =
        bounds.maxError() == null ? timelines.stream().filter(Timeline::isUnanchored).count() : 0;
    RealTimeOrder order = RealTimeOrder.solve(timelines, bounds);
    List<String> failures = new ArrayList<>();
    for (RealTimeOrder.Contradiction contradiction : order.contradictions()) {
      if (contradiction.operations().isEmpty()) {
        failures.add("the clocks exceed the assumed error or drift: " + contradiction.message());
      } else {
        boolean isLoss = contradiction.operations().contains(TimelineBuilder.AUDIT_OPERATION);
        violations.add(
            isLoss ? Promise.DURABILITY : Promise.MONOTONIC_MAIN, contradiction.message());
      }
    }
    return new Result(violations, failures, order.offsets(), unanchoredCount);
  }
}
