package dev.piton.sim.check;

import dev.piton.sim.history.HistoryReader;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks histories against every {@link Promise}, in two streaming passes. The first keeps the
 * merges and builds the model; the second judges each job. This package uses no code of the server.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks the histories of all machines, and of all runs since the import.
   *
   * @param clockError the largest difference between any two machines' clocks
   * @param firstPassObserver also gets each record of the first pass, to spare it a pass of its own
   * @param secondPassObserver likewise for the second pass
   */
  public static Violations checkHistories(
      Path gitDirectory,
      List<Path> histories,
      Duration clockError,
      Consumer<HistoryRecord> firstPassObserver,
      Consumer<HistoryRecord> secondPassObserver)
      throws IOException {
    long clockErrorMicros = TimeUnit.MICROSECONDS.convert(clockError);
    HistoryIndex index = new HistoryIndex();
    for (int next = 0; next < histories.size(); next++) {
      int historyIndex = next;
      HistoryReader.readRecords(
          histories.get(next),
          firstPassObserver.andThen(record -> index.addRecord(historyIndex, record)));
    }
    Violations violations = new Violations();
    try (GitHistory git = new GitHistory(gitDirectory)) {
      MainModel model = new MainModel(git, index);
      ReadModel reads = new ReadModel(model, new BlameModel(model, git));
      List<Validator> validators =
          List.of(
              new DurabilityValidator(index, clockErrorMicros, violations),
              new LinearHistoryValidator(index, model, violations),
              new ExactContentValidator(model, reads, new DraftModel(index, model), violations),
              new MonotonicMainValidator(model, reads, violations),
              new ExplicitFailureValidator(index, model, violations),
              new AtomicStackValidator(index, model, violations),
              new CompleteWatchValidator(index, model, clockErrorMicros, violations));
      validators.forEach(Validator::checkMain);
      for (int next = 0; next < histories.size(); next++) {
        ObservedTips localObservations =
            histories.size() == 1
                ? index.getAllObservations()
                : readObservations(histories.get(next));
        TipWindows windows =
            new TipWindows(index, model, next, localObservations, clockErrorMicros);
        HistoryReader.readRecords(
            histories.get(next),
            secondPassObserver.andThen(record -> checkRecord(record, windows, validators)));
      }
    }
    return violations;
  }

  /**
   * Costs another read: kept from the first pass, these would take a step for nearly every job of a
   * fleet.
   */
  private static ObservedTips readObservations(Path history) throws IOException {
    ObservedTips observations = new ObservedTips();
    HistoryReader.readRecords(history, observations::addRecord);
    return observations;
  }

  private static void checkRecord(
      HistoryRecord record, TipWindows windows, List<Validator> validators) {
    if (record instanceof Job job) {
      TipWindow window = windows.getWindow(job.call());
      for (Validator validator : validators) {
        switch (job) {
          case Read read -> validator.checkRead(read, window);
          case Merge merge -> validator.checkMerge(merge, window);
          case Watch watch -> validator.checkWatch(watch);
        }
      }
    } else if (record instanceof DraftRead read) {
      validators.forEach(validator -> validator.checkDraftRead(read));
    }
  }
}
