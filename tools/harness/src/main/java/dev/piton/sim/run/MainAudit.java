package dev.piton.sim.run;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Reads main back after a replay, for the checks of durability and of unknown outcomes. */
public final class MainAudit {
  private static final int PAGE_SIZE = 1000;
  private static final int MAX_AUDITED_PATH_COUNT = 2000;

  private MainAudit() {}

  /**
   * Records every changeset after {@code afterSequence}, and reads the files that the last of them
   * wrote. If main stays unavailable it records nothing, and the report fails the run.
   */
  public static void auditMain(Repository repository, HistoryWriter history, long afterSequence)
      throws InterruptedException {
    try {
      Tasks.retryTransient(() -> readMainBack(repository, history, afterSequence));
    } catch (PitonException e) {
      if (!e.getCode().isTransient()) {
        throw e;
      }
    }
  }

  private static Tip readMainBack(Repository repository, HistoryWriter history, long afterSequence)
      throws InterruptedException {
    long startMicros = RunClock.readMicros();
    Tip tip = repository.readMain();
    Set<String> paths = new HashSet<>();
    for (long through = tip.sequence(); through > afterSequence; through -= PAGE_SIZE) {
      List<HistoryEntry> entries =
          repository.readHistory(
              new HistoryQuery(
                  List.of(RepositoryPath.ROOT),
                  Math.max(afterSequence, through - PAGE_SIZE),
                  through,
                  true,
                  PAGE_SIZE));
      List<StoredObject> objects =
          repository.readObjects(entries.stream().map(HistoryEntry::changeset).toList());
      for (int index = 0; index < entries.size(); index++) {
        Changeset changeset = Changeset.decode(objects.get(index));
        history.writeRecord(
            new MainEntry(
                entries.get(index).sequence(),
                entries.get(index).changeset().toString(),
                Objects.toString(changeset.parent(), null),
                Blobs.readText(repository, changeset.description().message())));
        if (paths.size() < MAX_AUDITED_PATH_COUNT) {
          changeset
              .files()
              .iterateFiles(repository::readObject)
              .forEachRemaining(change -> paths.add(change.path().toString()));
        }
      }
    }
    history.writeRecord(new Audit(startMicros, tip.sequence()));
    JobRunner runner = new JobRunner(history, new SdkReadExecutor(), "");
    SimulatedHost auditor = new SimulatedHost(-1, repository, null);
    auditor.observeSequence(tip.sequence());
    Tasks.runAll(
        paths,
        path ->
            runner.runJob(
                auditor,
                new TraceEvent.Read(0, -1, Operation.CAT, List.of(path), 0, null),
                Phase.AUDIT,
                RunClock.readMicros()));
    return tip;
  }
}
